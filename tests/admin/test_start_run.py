"""`parallax consortium start-run`, and the changes that follow it."""

from datetime import date

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import set_settings
from parallax_walk.admin.distribution import check_rollback_target
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.admin.runs import order_run
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.files import find_model_directory
from parallax_walk.model.pinning import pin_model
from parallax_walk.serving.client import Client
from parallax_walk.status import VersionStatus
from tests.admin.consortia import create_consortium, run_command
from tests.model.checkpoints import save_model

START_COMMAND = ("consortium", "start-run", "--model", "parallax-tiny")


@pytest.fixture
def authority(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return create_consortium(tmp_path)


def sign_run(authority, name):
    manifest = authority.load_manifest()
    return authority.sign_successor(order_run(manifest, replace(manifest.model, name=name)))


def test_run_keeps_the_members_and_the_limit_and_cancels_a_rollback(authority):
    run_command("consortium", "set", "training.privacy.epsilon=4", "training.warmup_steps=9")
    run_command("consortium", "rollback", 5, "--weights-hash", "ab" * 32)
    old = authority.load_manifest()
    run_command(*START_COMMAND, "--budget-share", 0.25, "--set", "training.learning_rate=0.002")
    new = authority.load_manifest()
    check_successor(old, new)
    assert (new.sites, new.genesis, new.rollback) == (old.sites, old.genesis, None)
    assert [item.model.parameter_count > 50_000 for item in new.runs.values()] == [False, True]
    privacy = new.training.privacy
    assert (privacy.epsilon, privacy.budget_share, privacy.run_id) == (4, 0.25, new.run.run_id)
    assert (new.training.learning_rate, new.training.warmup_steps) == (0.002, 0)
    run_command("consortium", "calibrate")
    assert authority.load_manifest().training.privacy.budget_share == 0.25


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((), "pass --budget-share"),
        (("--budget-share", 50), "budget_share must be from 0.001 to 1, got 50"),
        (("--budget-share", "nan"), "budget_share must be from"),
        (("--budget-share", 1, "--set", "training.privacy.enabled=false"), "needs training.priv"),
        (("--budget-share", 1, "--set", "walk.visit_deadline_s=0"), "visit_deadline_s"),
        (("--budget-share", 1, "--set", "training.privacy.budget_share=0.1"), "instead of"),
        (("--budget-share", 1, "--set", "training.privacy.run_id=5"), "run_id"),
        (("--budget-share", 1, "--rank", 4), "takes none of --rank"),
    ],
)
def test_bad_input_signs_nothing(authority, arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        run_command(*START_COMMAND, *arguments)
    assert authority.load_manifest().serial == 1


def test_only_start_run_changes_the_run(authority):
    first, second = authority.load_manifest(), sign_run(authority, "second")
    with pytest.raises(ConfigurationError, match="set only by"):
        run_command("consortium", "set", "training.privacy.run_id=5")
    for changed in (replace(second, earlier_runs=()), replace(second, model=first.model)):
        with pytest.raises(ConfigurationError, match="changes the model of run"):
            authority.sign_successor(changed)


def test_rollback_stays_within_the_run(authority):
    current = sign_run(authority, "second")
    versions = [VersionStatus(5, "ab" * 32, None, False, run=1)]
    run_command("consortium", "rollback", 5, "--weights-hash", "ab" * 32)
    with pytest.raises(ConfigurationError, match="step 5 belongs to run 1"):
        check_rollback_target(current, authority.load_manifest(), versions)
    run_command("consortium", "rollback", 0)
    check_rollback_target(current, authority.load_manifest(), versions)
    assert authority.load_manifest().rollback.version.weights_hash == current.run.weights_hash


@pytest.mark.parametrize("has_own_run", [False, True])
def test_reconciliation_lists_the_runs_of_both_copies(authorities, has_own_run):
    kept, other = authorities
    own = sign_run(kept, "kept") if has_own_run else kept.sign_successor(kept.load_manifest())
    other.sign_successor(replace(other.load_manifest(), name="renamed"))
    incoming = sign_run(other, "other")
    merged, warnings = sign_reconciliation(kept, [incoming])
    for parent in (own, incoming):
        check_successor(parent, merged)
    names = [item.model.name for item in merged.runs.values()]
    assert names[1:] == ["other", "kept"][: 1 + has_own_run]
    assert any("different runs" in warning for warning in warnings)


@pytest.mark.parametrize("assignment", ["epsilon=20", "delta=1e-4", "enabled=false"])
def test_run_of_the_other_copy_does_not_weaken_the_reconciled_guarantee(authorities, assignment):
    kept, other = authorities
    own = kept.sign_successor(kept.load_manifest())
    weakened = set_settings(other.load_manifest(), [f"training.privacy.{assignment}"])
    other.sign_successor(weakened)
    incoming = sign_run(other, "other")
    merged, warnings = sign_reconciliation(kept, [incoming])
    expected = replace(own.training.privacy, run_id=incoming.run.run_id)
    assert (merged.run, merged.training.privacy) == (incoming.run, expected)
    name = assignment.partition("=")[0]
    assert any(name in warning and "is dropped" in warning for warning in warnings)


def test_rollback_to_a_listed_step_of_an_earlier_run_is_not_signed(authority, monkeypatch):
    current, listed = sign_run(authority, "second"), VersionStatus(5, "ab" * 32, None, False, run=1)
    monkeypatch.setattr(Client, "find_version", lambda *_: listed)
    with pytest.raises(ConfigurationError, match="step 5 belongs to run 1"):
        run_command("consortium", "rollback", 5)
    assert authority.load_manifest() == current


def test_run_keeps_the_date_of_the_chat_template(authority, tmp_path):
    first = replace(pin_model(save_model(tmp_path / "base", "llama")).spec, template_date=date.min)
    authority.sign_successor(order_run(authority.load_manifest(), first))
    run_command("consortium", "start-run", "--model", first.name, "--budget-share", 0.5)
    second = authority.load_manifest().model
    assert second.template_date == first.template_date
    assert first.has_same_network(second)


def test_site_keeps_each_model_in_a_subdirectory(authority, tmp_path):
    model = replace(authority.load_manifest().model, name="publisher/second")
    assert find_model_directory(model, str(tmp_path)) == tmp_path
    (tmp_path / "second").mkdir()
    assert find_model_directory(model, str(tmp_path)) == tmp_path / "second"
