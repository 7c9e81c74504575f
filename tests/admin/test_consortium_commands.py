import shutil
from datetime import timedelta

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.members import get_newest_key
from parallax_walk.cli.app import app
from parallax_walk.config.keys import get_certificate_serial, load_certificate
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.state_directory import ensure_store_id
from parallax_walk.training.contribution import Contribution
from parallax_walk.training.contribution_file import store_slow_contribution
from parallax_walk.training.privacy.budget import Mechanism, PrivacyBudget
from tests.admin.consortia import create_consortium, run_command

INIT_COMMAND = ("consortium", "init", "sites.csv", "--requests", ".", "--model", "parallax-tiny")


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def authority(tmp_path):
    return create_consortium(tmp_path)


@pytest.fixture
def enrolled_site(tmp_path):
    """The directory of site `a`, whose two neighbors are outbound-only and so never dialed."""
    for site_id in "abc":
        addresses = ("--listen", "127.0.0.1:0", "--api-listen", "127.0.0.1:0")
        run_command("site", "init", site_id, "--directory", site_id, *addresses)
    (tmp_path / "sites.csv").write_text("site_id,region,address\na,x,127.0.0.1:1\nb,y\nc,z\n")
    run_command(*INIT_COMMAND, "--set", "walk.publish_interval_s=5")
    shutil.copy("authority/certificates/a.crt", "a/site.crt")
    shutil.copy("authority/ca.crt", "a")
    shutil.copy("authority/manifest.json", "a")
    return tmp_path / "a"


def get_problems(site_directory, exit_code):
    checks = run_command("doctor", site_directory / "node.toml", exit_code=exit_code)["checks"]
    # The result of the TCP check depends on the kernel of the test machine.
    return {c["name"]: c for c in checks if c["status"] != "ok" and c["name"] != "tcp"}


def test_genesis_names_the_store_ids_of_the_requests(enrolled_site, tmp_path):
    manifest = Authority(tmp_path / "authority").load_manifest()
    expected = {(i, ensure_store_id(tmp_path / name / "state")) for i, name in enumerate("abc")}
    assert set(manifest.genesis.child_acceptors) == expected
    assert manifest.walk.publish_interval_s == 5
    for path in ("a/site.key", "a/state", "authority", "authority/ca.key"):
        assert (tmp_path / path).stat().st_mode & 0o077 == 0


def test_repeated_setup_replaces_nothing(enrolled_site, tmp_path):
    def read_files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*.*") if path.suffix != ".db"}

    expected = read_files()
    run_command("site", "init", "a", "--directory", "a")
    with pytest.raises(ConfigurationError, match="only once"):
        run_command(*INIT_COMMAND)
    with pytest.raises(ConfigurationError, match="belongs to site a"):
        run_command("site", "init", "b", "--directory", "a")
    assert read_files() == expected


def test_missing_request_is_named_before_a_root_is_created(tmp_path):
    run_command("site", "init", "a")
    (tmp_path / "sites.csv").write_text("site_id,region,address\na,x,a:1\nb,y,b:1\nc,z,c:1\n")
    with pytest.raises(ConfigurationError, match="no signing request for b, c"):
        run_command(*INIT_COMMAND)
    assert not (tmp_path / "authority").exists()


def test_doctor_names_each_fix(enrolled_site, tmp_path):
    assert "data prepare" in get_problems(enrolled_site, 1)["notes"]["fix"]
    (tmp_path / "notes.csv").write_text("text\n" + "".join(f"note {i}\n" for i in range(50)))
    run_command("data", "prepare", "notes.csv", "--output", "a/notes")
    problems = get_problems(enrolled_site, 0)
    assert "few notes" in problems["training"]["detail"]
    assert "held-out split is too small" in problems["notes"]["detail"]
    (tmp_path / "notes.csv").write_text("text\n" + "".join(f"note {i}\n" for i in range(1000)))
    run_command("data", "prepare", "notes.csv", "--output", "a/notes")
    assert get_problems(enrolled_site, 0) == {}

    for is_slow in (True, False):
        contribution = Contribution(0.5, 40, 0.6, is_limited_by_speed=is_slow)
        store_slow_contribution(enrolled_site / "privacy-budget.sqlite", contribution)
        assert ("too slow" in str(get_problems(enrolled_site, 0))) == is_slow

    config_file = enrolled_site / "node.toml"
    config_text = config_file.read_text()
    config_file.write_text(config_text.replace('# device = "auto"', 'device = "cuda:99"'))
    assert "worker.device" in get_problems(enrolled_site, 1)["device"]["fix"]
    config_file.write_text(config_text)

    authority = Authority(tmp_path / "authority")
    key = get_newest_key(authority.load_manifest().sites[0])
    for hours, exit_code, expected in ((-1, 1, "expired"), (48, 0, "valid until")):
        shutil.copy(authority.create_certificate("a", key, timedelta(hours=hours)), "a/site.crt")
        problem = get_problems(enrolled_site, exit_code)["certificate"]
        assert expected in problem["detail"]
        assert "consortium renew" in problem["fix"]

    shutil.copy("authority/certificates/b.crt", "a/site.crt")
    assert "belongs to b" in get_problems(enrolled_site, 1)["certificate"]["detail"]
    shutil.copy("authority/certificates/a.crt", "a/site.crt")
    run_command("consortium", "revoke", "a")
    shutil.copy("authority/manifest.json", "a")
    (enrolled_site / "state").chmod(0o755)
    problems = get_problems(enrolled_site, 1)
    assert "site rekey" in problems["certificate"]["fix"]
    assert "chmod 700" in problems["disk"]["fix"]


def test_doctor_counts_the_answers_that_cannot_be_trained(enrolled_site):
    def add_examples(count, prompt, completion):
        rows = "".join(f"{prompt}{index},{completion}\n" for index in range(count))
        (enrolled_site / "notes.csv").write_text(f"prompt,completion\n{rows}")
        run_command("data", "prepare", "a/notes.csv", "-o", "a/notes", "--held-out-fraction=0")

    add_examples(2, "Code", "a" * 300)
    add_examples(1, "p" * 70_000, "J45")
    assert get_problems(enrolled_site, 1)["examples"]["status"] == "failed"
    add_examples(2, "p" * 300, "J45")
    add_examples(4, "Code", "J45")
    check = get_problems(enrolled_site, 0)["examples"]
    assert check["detail"] == "Of 9 training answers checked: 4 used whole; 5 left out, as too long"
    assert "training.sequence_length from 256: 305 admits 2, 306 admits 4" in check["fix"]
    assert "shorten the 1 beyond the model's context" in check["fix"]
    run_command("consortium", "set", "training.sequence_length=305")
    shutil.copy("authority/manifest.json", enrolled_site)
    assert "6 used whole; 3 left out" in get_problems(enrolled_site, 0)["examples"]["detail"]


def test_doctor_reports_the_privacy_budget(enrolled_site):
    def get_privacy_check(exit_code=0):
        checks = run_command("doctor", "a/node.toml", exit_code=exit_code)["checks"]
        return next(check for check in checks if check["name"] == "privacy")

    (enrolled_site / "notes.csv").write_text("text\na\nb\nc\n")
    run_command("data", "prepare", "a/notes.csv", "--output", "a/notes")
    budget_file = enrolled_site / "privacy-budget.sqlite"
    assert get_privacy_check()["detail"].startswith(
        "0.0% of the budget is spent: epsilon 0.00 of 8"
    )
    assert not budget_file.exists()
    # A node starts a run before its first charge. Run 0 is that of the releases before 0.5.0.
    with PrivacyBudget(budget_file).files.edit_history() as history:
        history.start_run(unix_time=1.0)
    mechanism = Mechanism("training", 1.0, 1.0)
    PrivacyBudget(budget_file).charge_release(mechanism, PrivacySettings())
    detail = "59.2% of the budget is spent: epsilon 6.62 of 8; 0.0% of the held-out budget"
    assert get_privacy_check()["detail"] == detail
    with PrivacyBudget(budget_file).files.edit_history() as history:
        history.incomplete_run_id = history.run_id
    assert "site declare-budget" in get_privacy_check(exit_code=1)["detail"]
    run_command("site", "declare-budget", "a", "--training-percent", 70, "--held-out-percent", 20)
    detail = "70.0% of the budget is spent: epsilon 6.99 of 8; 20.0% of the held-out budget"
    assert get_privacy_check()["detail"] == detail
    run_command("consortium", "set", "training.privacy.epsilon=2.5")
    shutil.copy("authority/manifest.json", "a")
    assert "covers no full step" in get_privacy_check()["detail"]
    budget_file.write_text("not a database")
    assert get_privacy_check(exit_code=1)["status"] == "failed"
    run_command("consortium", "set", "training.privacy.enabled=false")
    shutil.copy("authority/manifest.json", "a")
    assert get_privacy_check()["status"] == "warning"


def test_added_site_gets_neighbors_and_removed_site_keeps_its_index(authority):
    fingerprint = run_command("site", "init", "new", "--directory", "new")["key_fingerprint"]
    assert run_command("consortium", "add", "new/new.csr", "--region", "r0")["warnings"] == []
    assert run_command("consortium", "remove", "s1")["serial"] == 3
    members = {item["site_id"]: item for item in run_command("consortium", "show")["members"]}
    assert members["new"]["key_fingerprint"] == fingerprint
    assert len(members["new"]["neighbors"]) >= 3
    assert all("s1" not in (site_id, *item["neighbors"]) for site_id, item in members.items())
    assert authority.load_manifest().sites[1].removed
    with pytest.raises(ConfigurationError, match="in use"):
        run_command("consortium", "add", "sites/s1/s1.csr", "--region", "r0")


def test_revoked_key_is_certified_again_only_after_a_rekey(authority, tmp_path):
    run_command("consortium", "renew", "s2")
    assert run_command("consortium", "revoke", "s2")["serial"] == 3
    assert len(authority.load_manifest().revoked_certificate_serials) == 2
    for arguments in (["s2"], ["--request", "sites/s2/s2.csr"]):
        with pytest.raises(ConfigurationError, match="revoked"):
            run_command("consortium", "renew", *arguments)
    assert len(run_command("consortium", "renew", "--all")["certificate_files"]) == 7

    run_command("site", "init", "s2", "--directory", "sites/s2")
    request_file = run_command("site", "rekey", "sites/s2/node.toml", "next.key")["request_file"]
    result = run_command("consortium", "renew", "--request", request_file)
    manifest = authority.load_manifest()
    certificate = load_certificate(result["certificate_files"]["s2"])
    assert len(manifest.sites[2].public_keys) == 2
    assert certificate.public_key() == get_newest_key(manifest.sites[2])
    assert get_certificate_serial(certificate) not in manifest.revoked_certificate_serials


def test_each_change_signs_one_serial(authority):
    run_command("consortium", "set", "training.learning_rate=2e-4", "walk.policy=metropolis")
    run_command("consortium", "pause")
    assert run_command("consortium", "pause")["serial"] == 3
    run_command("consortium", "link", "s4", "s0", "--mbit-s", 20)
    run_command("consortium", "update", "s3", "--address", "[::1]:9")
    run_command("consortium", "rollback", 7, "--weights-hash", "ab" * 32)
    manifest = authority.load_manifest()
    assert (manifest.training.learning_rate, manifest.walk.policy) == (2e-4, "metropolis")
    assert manifest.walk.paused
    assert [link.mbit_s for link in manifest.links if {link.a, link.b} == {0, 4}] == [20]
    assert manifest.sites[3].address == "[::1]:9"
    assert (manifest.rollback.serial, manifest.rollback.version.step) == (manifest.serial, 7)
    assert authority.manifest_file.read_bytes() == authority.read_signed_manifest()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["set", "training.learning_rat=1"], "unknown field"),
        (["set", "training.learning_rate=-1"], "learning_rate"),
        (["set", "walk.visit_deadline_s=nan"], "visit_deadline_s"),
        (["set", "walk.policy=random"], "policy"),
        (["set", "model.rank=4"], "unknown field `model`"),
        (["set", "paused"], "TABLE.NAME=VALUE"),
        (["remove", "s11"], "did you mean s1"),
        (["link", "s1", "s1"], "itself"),
        (["update", "s1", "--address", "host"], "HOST:PORT"),
        (["rollback", "1", "--weights-hash", "abc"], "64 hexadecimal"),
    ],
)
def test_invalid_change_signs_nothing(authority, arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        run_command("consortium", *arguments)
    assert authority.load_manifest().serial == 1


def test_shown_settings_are_valid_assignments(authority):
    lines = CliRunner().invoke(app, ["consortium", "show"]).stdout.splitlines()
    assignments = [line for line in lines if line.startswith(("training.", "walk."))]
    assert "training.privacy.epsilon = 8.0" in assignments
    assert run_command("consortium", "set", *assignments)["serial"] == 1
    run_command("consortium", "set", "walk.paused=True", "walk.start_site_count=null")
    assert authority.load_manifest().walk.paused


def test_weaker_privacy_gives_a_warning(authority):
    def get_warnings(assignment):
        return run_command("consortium", "set", f"training.privacy.{assignment}")["warnings"]

    [warning] = get_warnings("epsilon=4")
    assert "weakens" not in warning
    assert "epsilon from 4 to 9" in get_warnings("epsilon=9")[0]
    assert "privacy off" in get_warnings("enabled=false")[0]
    assert get_warnings("enabled=true") == []


@pytest.mark.parametrize(("name", "value"), [("epsilon", 6.5), ("delta", 1e-8)])
def test_lower_privacy_limit_warns_that_training_can_stop(authority, name, value):
    [warning] = run_command("consortium", "set", f"training.privacy.{name}={value}")["warnings"]
    assert f"lowers training.privacy.{name}" in warning and "stops training" in warning


def test_change_that_disconnects_a_site_is_refused(authority):
    *neighbors, last_neighbor = run_command("consortium", "show")["members"][0]["neighbors"]
    for neighbor in neighbors:
        result = run_command("consortium", "unlink", "s0", neighbor)
    assert any("weak cut" in warning for warning in result["warnings"])
    for arguments in (["unlink", "s0", last_neighbor], ["remove", last_neighbor]):
        with pytest.raises(ConfigurationError, match="no path to the other sites from s0"):
            run_command("consortium", *arguments)


def test_two_edits_of_one_manifest_cannot_both_be_signed(authority):
    manifest = authority.load_manifest()
    authority.sign_successor(replace(manifest, name="first"))
    with pytest.raises(ConfigurationError, match="serial"):
        authority.sign_successor(replace(manifest, name="second"))
    assert authority.load_manifest().name == "first"
