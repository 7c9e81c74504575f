"""No manifest weakens a site's privacy below its enrolment, unless its node.toml agrees."""

import re
import shutil
import tomllib
from contextlib import closing

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes, doctor
from parallax_walk.admin.change_validation import check_manifest
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.node.asyncio_host import open_store
from parallax_walk.node.consent import Consent, Enrolment, record_enrolment, store_enrolment
from parallax_walk.node.enrolment_backup import EnrolmentBackup
from parallax_walk.storage.layout import ACCEPTOR_KEY, get_manifest_key
from tests.admin.consortia import create_consortium
from tests.admin.test_manifest_conflicts import sign_new_site
from tests.simulator.scripted import ScriptedSimulation


def create_config(tmp_path, authority):
    return NodeConfig(
        "s0",
        NotesConfig(privacy_budget_file=str(tmp_path / "budget.sqlite")),
        state_directory=str(tmp_path / "wiped"),
        ca_file=str(authority.ca_file),
        manifest_file=str(shutil.copy(authority.manifest_file, tmp_path)),
    )


@pytest.mark.parametrize(
    ("assignment", "agreement"),
    [
        ("enabled=false", {"requires_privacy": False}),
        ("epsilon=12", {"max_epsilon": 12}),
        ("delta=0.001", {"max_delta": 0.001}),
    ],
)
def test_weaker_manifest_needs_agreement_even_as_the_manifest_file(tmp_path, assignment, agreement):
    authority = create_consortium(tmp_path, 4)
    config = create_config(tmp_path, authority)
    enrolled = authority.load_manifest()
    stricter = changes.set_settings(enrolled, ["training.privacy.epsilon=7"])
    enrolment = replace(record_enrolment(config), is_confirmed=True)
    store_enrolment(config, enrolment)
    consent = Consent(config, enrolment)
    assert (consent.get_refusal(enrolled), consent.get_refusal(stricter)) == (None, None)

    weaker = changes.set_settings(enrolled, [f"training.privacy.{assignment}"])
    weaker = authority.sign_successor(weaker)
    shutil.copyfile(authority.manifest_file, config.manifest_file)
    [setting] = agreement
    assert setting in Consent(config, record_enrolment(config)).get_refusal(weaker)
    config = replace(config, participation=ParticipationConfig(**agreement))
    assert Consent(config, record_enrolment(config)).get_refusal(weaker) is None


def start_site(simulation, enrolment, **participation):
    """Restart site 0 with an empty state directory, and return its consent and what it stored."""
    config, stored = NodeConfig("s000", participation=ParticipationConfig(**participation)), []
    consent = Consent(config, enrolment)
    simulation.stop_sites([0])
    simulation.machines[0].wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.start_site(0)
    EnrolmentBackup(consent, simulation.hosts[0].engine, stored.append).start()
    assert consent.has_limits == (enrolment.is_confirmed or bool(participation))
    simulation.loop.run_for(5)
    return consent, stored


def test_later_manifest_without_a_record_is_no_confirmed_enrolment(tmp_path):
    authority = create_consortium(tmp_path, 4)
    change = changes.set_settings(authority.load_manifest(), ["training.privacy.enabled=false"])
    manifest = authority.sign_successor(change)
    config = create_config(tmp_path, authority)
    for _ in range(2):
        assert "no enrolment" in Consent(config, record_enrolment(config)).get_refusal(manifest)


def test_unconfirmed_enrolment_outlasts_the_state_directory(tmp_path):
    authority = create_consortium(tmp_path, 4)
    for assignment in ("epsilon=7", "enabled=false"):
        change = changes.set_settings(authority.load_manifest(), [f"training.privacy.{assignment}"])
        authority.sign_successor(change)
        enrolment = record_enrolment(create_config(tmp_path, authority))
        assert (enrolment.is_private, enrolment.epsilon, enrolment.is_confirmed) == (True, 7, False)


def test_doctor_warns_of_a_missing_enrolment_once_the_node_has_run(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    authority = create_consortium(tmp_path, 4)
    change = changes.set_settings(authority.load_manifest(), ["training.privacy.epsilon=7"])
    manifest = authority.sign_successor(change)
    config = create_config(tmp_path, authority)
    assert doctor._check_consent(config, manifest).startswith("no enrolment is recorded")
    with closing(open_store(config, authority.manifest_file.read_bytes())) as store:
        store.write_batch({ACCEPTOR_KEY: b"state"}, ())
    assert doctor._check_consent(config, manifest).status == "warning"
    config = replace(config, participation=ParticipationConfig(max_epsilon=8, max_delta=1e-3))
    assert "allows training" in doctor._check_consent(config, manifest)


@pytest.mark.parametrize("weaker", [{"enabled": False}, {"epsilon": 8.0}, {"delta": 1e-3}])
def test_rebuilt_site_gets_its_enrolment_from_the_other_sites(weaker):
    simulation, enrolment = ScriptedSimulation(5), Enrolment("", True, 4.0, 1e-7)
    start_site(simulation, enrolment)
    privacy = replace(PrivacySettings(epsilon=4.0), **weaker)
    current = Enrolment("", privacy.enabled, privacy.epsilon, privacy.delta, is_confirmed=False)
    consent, stored = start_site(simulation, current)
    manifest = replace(simulation.manifest, training=TrainingSettings(privacy=privacy))
    assert "to agree" in consent.get_refusal(manifest) and stored == [enrolment]


def test_site_that_has_trained_under_an_unknown_enrolment_needs_its_own_limits():
    simulation, current = ScriptedSimulation(5), Enrolment("", False, 8.0, 1e-7, False)
    simulation.wait_for_saves(5)
    consent, stored = start_site(simulation, current)
    assert "enrolment is lost" in consent.get_refusal(simulation.manifest) and not stored
    consent, _ = start_site(simulation, current, requires_privacy=False)
    assert consent.get_refusal(simulation.manifest) is None


def test_site_that_is_new_to_the_walk_enrols_with_its_manifest():
    simulation, current = ScriptedSimulation(12), Enrolment("", True, 8.0, 1e-7, False)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    consent = Consent(NodeConfig("new"), current)
    EnrolmentBackup(consent, simulation.hosts[site].engine, lambda enrolment: None).start()
    assert consent.enrolment == replace(current, is_confirmed=True)


@pytest.mark.parametrize("is_recovered_first", [False, True])
def test_site_whose_visits_a_restore_erased_does_not_enrol_again(is_recovered_first):
    simulation, current = ScriptedSimulation(12), Enrolment("", False, 8.0, 1e-7, False)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    backups, others = simulation.create_backups(), simulation.list_others([site])
    simulation.wait_for_saves(24)
    simulation.stop_sites([site])
    simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.restore_sites(others, backups, "file_copy")
    simulation.start_sites(others)
    if is_recovered_first:
        simulation.expect_recovery()
    simulation.start_site(site)
    consent, stored = Consent(NodeConfig("rebuilt"), current), []
    EnrolmentBackup(consent, simulation.hosts[site].engine, stored.append).start()
    if not is_recovered_first:
        simulation.expect_recovery()
    simulation.loop.run_for(5)
    assert "enrolment is lost" in consent.get_refusal(simulation.manifest) and not stored


def test_moved_site_does_not_enrol_again():
    simulation, current = ScriptedSimulation(12), Enrolment("", False, 8.0, 1e-7, False, True)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    engine, consent = simulation.hosts[site].engine, Consent(NodeConfig("moved"), current)
    site_id = simulation.get_site_id(site)
    moved = changes.update_site(simulation.manifest, site_id, move_count=1)
    engine.context.set_manifest(replace(moved, serial=3))
    EnrolmentBackup(consent, engine, lambda enrolment: None).start()
    assert "enrolment is lost" in consent.get_refusal(simulation.manifest)


def test_site_that_first_ran_during_a_pause_keeps_its_guarantee_after_a_rebuild():
    simulation = ScriptedSimulation(12)
    acceptors = simulation.list_acceptors()
    [site, *_] = simulation.list_others(
        [*acceptors, *(r.author for r in simulation.checker.chosen)]
    )
    simulation.stop_sites(acceptors[:4])
    for is_private in (True, False):
        simulation.stop_sites([site])
        simulation.machines[site].wipe_disk(simulation.create_disk(), simulation.loop.now)
        simulation.start_site(site)
        consent = Consent(NodeConfig("new"), Enrolment("", is_private, 8.0, 1e-7, False))
        backup = EnrolmentBackup(consent, simulation.hosts[site].engine, lambda enrolment: None)
        # A real trainer makes no update before the enrolment is confirmed.
        backup._has_trained = lambda: False
        backup.start()
        simulation.loop.run_for(5)
        assert not consent.has_limits
    simulation.start_sites(acceptors[:4])
    assert simulation.loop.run_until(lambda: consent.has_limits, 30)
    assert consent.enrolment == Enrolment("", True, 8.0, 1e-7)


def test_manifest_lists_the_sites_that_were_added_after_the_last_weakening(tmp_path):
    authority = create_consortium(tmp_path, 4)

    def sign_epsilon(value):
        assignments = [f"training.privacy.epsilon={value}"]
        changed = changes.set_settings(authority.load_manifest(), assignments)
        return authority.sign_successor(changed).unweakened_site_ids

    assert sign_epsilon(6) == ("s0", "s1", "s2", "s3")
    assert sign_epsilon(7) == ()
    sign_new_site(authority, "west")
    assert sign_epsilon(6) == ("west",)
    assert sign_epsilon(7) == ()


@pytest.mark.parametrize("assignment", ["epsilon=20", "delta=1e-6"])
def test_limit_that_is_raised_while_privacy_is_off_is_a_weakening(tmp_path, assignment):
    first = create_consortium(tmp_path, 4).load_manifest()
    plain = changes.set_settings(first, ["training.privacy.enabled=false"])
    raised = changes.set_settings(plain, [f"training.privacy.{assignment}"])
    assert changes.list_unweakened_site_ids([plain], plain) == ("s0", "s1", "s2", "s3")
    assert changes.list_unweakened_site_ids([plain], raised) == ()
    assert "this raises" in changes.describe_weakened_privacy(plain, raised)[0]


def test_site_without_an_enrolment_needs_its_own_limits_after_a_recovery():
    """An authority that was restored from a disk image lists the site as unweakened."""
    simulation, current = ScriptedSimulation(12), Enrolment("", False, 8.0, 1e-7, False)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    others = simulation.list_others([site])
    simulation.stop_sites([site])
    simulation.restore_sites(others, simulation.create_backups(), "file_copy")
    simulation.start_sites(others)
    simulation.expect_recovery()
    site_ids, serial = (simulation.get_site_id(site),), simulation.manifest.serial + 1
    simulation.sign_manifest(
        replace(simulation.manifest, serial=serial, unweakened_site_ids=site_ids)
    )
    simulation.install_newest_manifest(others[0])
    simulation.start_site(site)
    consent = Consent(NodeConfig("replacement"), current)
    backup = EnrolmentBackup(consent, simulation.hosts[site].engine, lambda enrolment: None)
    backup._has_trained = lambda: False
    backup.start()
    simulation.loop.run_for(5)
    assert simulation.hosts[site].engine.replica.anchor.lossy_generation
    assert "enrolment is lost" in consent.get_refusal(simulation.manifest)


def test_rebuilt_site_waits_if_a_restored_minority_had_its_guarantee():
    simulation = ScriptedSimulation(12)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    # No member has an entry, and the manifest does not list the site as unweakened.
    consent = Consent(NodeConfig("rebuilt"), Enrolment("", False, 8.0, 1e-7, False))
    engine = simulation.hosts[site].engine
    engine.context.set_manifest(replace(simulation.manifest, serial=3))
    EnrolmentBackup(consent, engine, lambda enrolment: None).start()
    assert not consent.has_limits


@pytest.mark.parametrize("start_serial", [1, 2, 3])
def test_site_without_a_record_needs_its_own_limits_after_a_weakening(tmp_path, start_serial):
    """It may have enrolled under manifest 2, whichever manifest it starts with now."""
    authority = create_consortium(tmp_path, 4)
    for serial, epsilon in enumerate((8, 4, 7), 1):
        if serial > 1:
            assignments = [f"training.privacy.epsilon={epsilon}"]
            authority.sign_successor(changes.set_settings(authority.load_manifest(), assignments))
        if serial == start_serial:
            enrolment = record_enrolment(create_config(tmp_path, authority))
    simulation, consent = ScriptedSimulation(12), Consent(NodeConfig("s0"), enrolment)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    engine = simulation.hosts[site].engine
    engine.context.set_manifest(replace(simulation.manifest, serial=3))
    EnrolmentBackup(consent, engine, lambda enrolment: None).start()
    assert "enrolment is lost" in consent.get_refusal(simulation.manifest)


def test_site_without_a_record_also_enrols_under_the_newest_manifest():
    simulation = ScriptedSimulation(12)
    [site, *_] = simulation.list_others([item.author for item in simulation.checker.chosen])
    consent = Consent(NodeConfig("rebuilt"), Enrolment("", False, 8.0, 1e-7, False, True))
    engine, training = simulation.hosts[site].engine, TrainingSettings(privacy=PrivacySettings())
    site_ids = (simulation.get_site_id(site),)
    engine.context.set_manifest(
        replace(simulation.manifest, serial=2, training=training, unweakened_site_ids=site_ids)
    )
    EnrolmentBackup(consent, engine, lambda enrolment: None).start()
    assert consent.has_limits and consent.requires_privacy


def test_first_manifest_allows_nothing_before_the_members_are_asked(tmp_path):
    authority = create_consortium(tmp_path, 4)
    config = create_config(tmp_path, authority)
    for _ in range(2):
        consent = Consent(config, record_enrolment(config))
        assert "asks the other sites" in consent.get_refusal(authority.load_manifest())
        with closing(open_store(config, authority.manifest_file.read_bytes())) as store:
            key = get_manifest_key(*authority.load_manifest().identifier)
            store.write_batch({key: authority.manifest_file.read_bytes()}, ())


def test_enrolment_in_an_earlier_consortium_still_applies(tmp_path):
    config = create_config(tmp_path, create_consortium(tmp_path, 4))
    store_enrolment(config, Enrolment("earlier", True, 2.0, 1e-9))
    assert record_enrolment(config).guarantee == (True, 2.0, 1e-9)


@pytest.mark.parametrize("assignment", ["enabled=false", "epsilon=12.0000001", "delta=1e-6"])
def test_founder_is_told_how_to_accept_a_weakening_before_its_first_start(tmp_path, assignment):
    authority = create_consortium(tmp_path, 4)
    first = authority.load_manifest()
    changed = changes.set_settings(first, [f"training.privacy.{assignment}"])
    assert any("not started yet" in warning for warning in check_manifest(first, changed))
    manifest, config = authority.sign_successor(changed), create_config(tmp_path, authority)
    assert first.is_privacy_unweakened("s0") and not manifest.is_privacy_unweakened("s0")

    def get_refusal(**limits):
        participation = ParticipationConfig(**limits)
        consent = Consent(replace(config, participation=participation), record_enrolment(config))
        consent.is_enrolment_lost = True
        return consent.get_refusal(manifest)

    settings = re.search("set (.*) under", get_refusal())[1].replace(" and ", "\n")
    assert get_refusal(**tomllib.loads(settings)) is None


def test_restored_authority_lists_no_site_that_has_declined(tmp_path):
    authority = create_consortium(tmp_path, 4)

    def sign_epsilon(value):
        assignments = [f"training.privacy.epsilon={value}"]
        changed = changes.set_settings(authority.load_manifest(), assignments)
        return authority.sign_successor(changed).unweakened_site_ids

    shutil.copytree(authority.directory, tmp_path / "backup")
    sign_epsilon(4)
    sign_epsilon(7)
    shutil.rmtree(authority.directory)
    shutil.copytree(tmp_path / "backup", authority.directory)
    assert sign_epsilon(7) == ()
