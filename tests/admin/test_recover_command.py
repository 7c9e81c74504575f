"""`parallax recover` against a stand-in for one node's API."""

import functools
import json
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.admin import changes
from parallax_walk.admin.distribution import check_rollback_target, push_manifest
from parallax_walk.admin.recovery import RecoveryError, check_walk_stopped
from parallax_walk.cli import recover
from parallax_walk.cli.app import app
from parallax_walk.config.manifest import Site
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Entry, Kind, RecoveryDetails
from parallax_walk.protocol.versions import Version
from parallax_walk.status import PauseCause, RecoveryPlan
from tests.admin.consortia import create_consortium, run_command

LOSS = "The weights of step 30 are on no reachable site."


class FakeNode:
    def __init__(self, authority):
        self.authority = authority
        self.install_manifest(authority.read_signed_manifest())
        self.reachable_sites = self.fenced_sites = tuple(range(7))
        self.has_trainer = True
        self.step = 1
        self.first_start_objection = None
        self.surviving_step = 4
        self.walk_state_hash = b"started"

    def install_manifest(self, signed):
        self.signed, self.manifest = signed, decode_unverified_manifest(signed)

    def get_signed_manifest(self):
        return self.signed

    def get_status(self):
        is_started = self.manifest.generation == self.manifest.started_generation > 0
        idle_cause = None if self.has_trainer else PauseCause.NO_TRAINER
        cause = idle_cause if is_started else PauseCause.NEEDS_RECOVERY
        return SimpleNamespace(
            site_id="s0",
            generation=self.manifest.started_generation,
            slot=5 + (cause is None),
            step=self.step,
            pause_cause=cause,
            pause_reason=cause,
            acceptors=range(7),
            member_count=sum(not site.removed for site in self.manifest.sites),
            reachable_count=len(self.reachable_sites),
            committed_manifest_serial=1,
            first_start_objection=self.first_start_objection,
        )

    def list_sites(self):
        return [
            SimpleNamespace(
                site_id=site.site_id,
                is_reachable=index in self.reachable_sites,
                manifest_serial=self.manifest.serial if index in self.reachable_sites else 1,
            )
            for index, site in enumerate(self.manifest.sites)
        ]

    def plan_recovery(self):
        record = self.manifest.genesis.replace_fields(
            kind=Kind.RECOVER,
            generation=self.manifest.generation,
            slot=5,
            walk_state_hash=self.walk_state_hash,
            weights_hash=b"%d" % self.surviving_step,
            recovery=RecoveryDetails(self.surviving_step, (), LOSS),
        )
        return RecoveryPlan(Entry(record, b""), True, LOSS, 1, self.fenced_sites)

    def run_recover(self, *options, answers=""):
        arguments = ["recover", "--observe", 0, "--timeout", 0, "--json", *options]
        arguments += ["--authority", self.authority.directory]
        return CliRunner().invoke(app, list(map(str, arguments)), answers, catch_exceptions=False)


@pytest.fixture
def node(tmp_path, monkeypatch):
    node = FakeNode(create_consortium(tmp_path, site_count=7))
    monkeypatch.setattr(recover, "create_client", lambda *args: nullcontext(node))
    return node


def add_two_sites(manifest):
    for name in ("a", "b"):
        site = Site(name, "r0", (name.encode() * 32,))
        manifest = changes.add_site(manifest, site, ["s0"])
    return manifest


def remove_four_sites(manifest):
    return functools.reduce(changes.remove_site, ("s3", "s4", "s5", "s6"), manifest)


@pytest.mark.parametrize("unpushed", ["recovery", "removal"])
def test_declined_recovery_pushes_nothing(node, unpushed):
    signed = node.signed
    if unpushed == "recovery":
        node.run_recover("--yes")
        node.install_manifest(signed)
    else:
        node.authority.sign_successor(changes.remove_site(node.manifest, "s6"))
    newest = node.authority.load_manifest()
    result = node.run_recover(answers="n\n")
    assert f"up to manifest {newest.serial}" in result.output
    assert (result.exit_code, node.signed, node.authority.load_manifest()) == (1, signed, newest)
    assert node.run_recover(answers="y\ny\n").exit_code == 0
    assert node.manifest.started_generation == newest.generation + 1


@pytest.mark.parametrize("options", [(), ("--force",)])
def test_repeated_command_reports_the_interrupted_recovery(node, options):
    node.has_trainer = False
    for _ in range(2):
        with pytest.raises(RecoveryError, match="generation 1 is signed and pushed"):
            node.run_recover("--yes", *options)
    node.has_trainer = True
    output = node.run_recover("--yes", *options)
    assert ("repeat it for another recovery" in output.stderr) == ("--force" in options)
    result = json.loads(output.stdout)
    assert (result["generation"], result["may_have_lost_saved_updates"]) == (1, True)
    assert LOSS in result["explanation"]
    assert json.loads(node.run_recover("--yes", "--force").stdout)["generation"] == 2


def test_lossy_recovery_with_privacy_names_the_declaration(node):
    assert "declare their privacy spending" in node.run_recover("--yes").stderr


@pytest.mark.parametrize(
    ("step", "pause_cause", "expected"),
    [
        (1, None, "has resumed"),
        (0, None, "has no update yet"),
        (0, PauseCause.NO_TRAINER, "waits for trainers"),
    ],
)
def test_only_an_update_is_reported_as_a_resumption(node, monkeypatch, step, pause_cause, expected):
    node.step, get_status = step, node.get_status

    def get_status_after_a_commit():
        status = get_status()
        if status.pause_cause is None:
            status.pause_cause = status.pause_reason = pause_cause
        return status

    monkeypatch.setattr(node, "get_status", get_status_after_a_commit)
    arguments = ["--observe", "0", "--timeout", "0", "--authority", str(node.authority.directory)]
    assert expected in CliRunner().invoke(app, ["recover", "--yes", *arguments]).stdout


def test_certificate_from_a_later_backup_is_no_progress(node):
    first, later = node.get_status(), node.get_status()
    later.slot += 1
    statuses = [first]
    node.get_status = lambda: statuses.pop() if statuses else later
    check_walk_stopped(node, 0.1)
    statuses.append(first)
    later.pause_cause = PauseCause.NO_TRAINER
    with pytest.raises(RecoveryError, match="can make progress"):
        check_walk_stopped(node, 0.1)


def test_recovery_before_the_first_start_succeeds_without_trainers(node):
    node.has_trainer, node.walk_state_hash = False, node.manifest.genesis.walk_state_hash
    for _ in range(2):
        result = node.run_recover("--yes")
        assert (result.exit_code, json.loads(result.stdout)["generation"]) == (0, 1)
        assert "declare its spending" in result.stderr


def test_first_start_signs_nothing_if_a_site_lost_state(node):
    node.step, node.first_start_objection = 0, "s2 lost state"
    with pytest.raises(RecoveryError, match="--first-start does not apply: s2 lost state"):
        node.run_recover("--first-start", "--yes", "--force")
    assert node.authority.load_manifest().serial == 1


def test_plan_that_was_signed_and_not_pushed_is_pushed_after_a_question(node):
    node.run_recover(answers="y\nn\n")
    fence = node.signed
    node.run_recover(answers="y\n")
    node.install_manifest(fence)
    assert (node.run_recover(answers="n\n").exit_code, node.signed) == (1, fence)
    assert node.run_recover(answers="y\n").exit_code == 0
    assert (node.manifest.started_generation, node.manifest.serial) == (1, 3)


@pytest.mark.parametrize(
    ("change", "reachable_sites"),
    [(add_two_sites, (0, 1, 2, 7, 8)), (remove_four_sites, (0, 1, 2))],
)
def test_unfenced_earlier_majority_needs_the_operators_statement(
    node, tmp_path, change, reachable_sites
):
    node.authority.sign_successor(change(node.manifest))
    node.install_manifest(node.authority.read_signed_manifest())
    node.reachable_sites = node.fenced_sites = reachable_sites
    refusal = "s3, s4, s5, s6 do not take part"
    with pytest.raises(RecoveryError, match=refusal):
        node.run_recover("--yes", "--force")
    node.run_recover("--write-request", tmp_path / "request.json")
    options = ("--yes", "--authority", node.authority.directory)
    with pytest.raises(RecoveryError, match=refusal):
        run_command("consortium", "sign-recovery", tmp_path / "request.json", *options)
    assert node.authority.load_manifest().generation == 0
    # Site 3 is reachable in phase 1, and does not store the fence.
    node.reachable_sites = (*reachable_sites, 3)
    with pytest.raises(RecoveryError, match=refusal):
        node.run_recover("--yes")
    assert (node.manifest.generation, node.manifest.started_generation) == (1, 0)
    assert node.run_recover("--yes", "--absent-sites-stopped").exit_code == 0


@pytest.mark.parametrize("is_offline", [False, True])
def test_unpushed_plan_is_replaced_when_newer_weights_return(node, tmp_path, is_offline):
    node.run_recover(answers="y\nn\n")
    fence = node.signed
    node.run_recover(answers="y\n")
    node.install_manifest(fence)
    node.surviving_step = 30
    with pytest.raises(ConfigurationError, match="newer weights"):
        push_manifest(node, node.authority.read_signed_manifest())
    if is_offline:
        options = (tmp_path / "request.json", "--yes", "--authority", node.authority.directory)
        for _ in range(2):
            node.run_recover("--write-request", options[0])
            run_command("consortium", "sign-recovery", *options)
            node.install_manifest(node.authority.read_signed_manifest())
    else:
        node.run_recover("--yes")
    record = node.manifest.recovery.record
    assert (record.generation, record.weights_hash) == (2, b"30")


def test_signed_choice_of_another_history_is_neither_pushed_nor_replaced(node, tmp_path):
    plan_recovery = node.plan_recovery

    def plan_with_choice():
        plan = plan_recovery()
        details = replace(
            plan.entry.record.recovery,
            earlier_recovery_ids=((node.surviving_step, 0),),
            reconciled_generation=1,
        )
        return replace(plan, entry=Entry(plan.entry.record.replace_fields(recovery=details), b""))

    node.plan_recovery = plan_with_choice
    node.run_recover(answers="y\nn\n")
    fence = node.signed
    node.run_recover(answers="y\n")
    node.install_manifest(fence)
    signed, request_file = node.authority.read_signed_manifest(), tmp_path / "request.json"
    node.surviving_step = 30
    node.run_recover("--write-request", request_file)
    options = (request_file, "--yes", "--authority", node.authority.directory)
    for run_step in (
        functools.partial(push_manifest, node, signed),
        functools.partial(node.run_recover, "--yes"),
        functools.partial(run_command, "consortium", "sign-recovery", *options),
    ):
        with pytest.raises(ConfigurationError, match="does not keep the history"):
            run_step()
    assert (node.signed, node.authority.read_signed_manifest()) == (fence, signed)
    assert push_manifest(node, signed, force=True).started_generation == 1


def test_later_manifests_keep_the_settings_of_step_0(node):
    manifest = first = node.manifest
    for rate in (0.01, 0.02):
        training = replace(manifest.training, learning_rate=rate)
        manifest = node.authority.sign_successor(replace(manifest, training=training))
        assert manifest.initial_training == first.training


def test_walk_that_awaits_an_import_is_not_reported_as_resumed(node):
    get_status = node.get_status

    def get_paused_status():
        status = get_status()
        status.pause_cause = status.pause_reason = status.pause_cause or PauseCause.AWAITS_IMPORT
        return status

    node.get_status = get_paused_status
    arguments = ["recover", "--yes", "--observe", "0", "--authority", str(node.authority.directory)]
    assert "and paused (awaits_import)" in CliRunner().invoke(app, arguments).stdout


def confirm_prompts(monkeypatch, *actions):
    """Run one of `actions` during each prompt and confirm it. Decline all later prompts."""
    remaining = list(actions)

    def confirm_prompt(*args, **kwargs):
        if not remaining:
            raise recover.typer.Abort
        if action := remaining.pop(0):
            action()

    monkeypatch.setattr(recover.typer, "confirm", confirm_prompt)


@pytest.mark.parametrize("paused_status_count", [0, 7])
def test_walk_that_resumes_during_the_prompt_is_not_fenced(node, monkeypatch, paused_status_count):
    node.reachable_sites = (0, 1, 2, 3)

    def restart_sites():
        node.reachable_sites = tuple(range(7))
        paused, running = [node.get_status()] * paused_status_count, node.get_status()
        running.pause_cause = running.pause_reason = None
        node.get_status = lambda: paused.pop() if paused else running

    def poll_ten_times(condition, timeout_s, interval_s):
        return any(condition() for _ in range(10 if timeout_s else 1))

    monkeypatch.setattr("parallax_walk.admin.recovery.poll_condition", poll_ten_times)
    confirm_prompts(monkeypatch, restart_sites)
    with pytest.raises(RecoveryError, match="needs no recovery"):
        node.run_recover("--observe", 30)
    assert node.authority.load_manifest().generation == 0


def test_majority_that_is_lost_during_the_prompt_prevents_the_fence(node, monkeypatch):
    confirm_prompts(monkeypatch, lambda: setattr(node, "reachable_sites", (0, 1)))
    with pytest.raises(RecoveryError, match="reaches 2 of 7"):
        node.run_recover()
    assert node.authority.load_manifest().generation == 0


@pytest.mark.parametrize("confirms_new_plan", [False, True])
def test_weights_that_return_during_the_prompt_are_kept(node, monkeypatch, confirms_new_plan):
    actions = [None, lambda: setattr(node, "surviving_step", 30)]
    confirm_prompts(monkeypatch, *actions, *[None] * confirms_new_plan)
    result = node.run_recover()
    entry = node.authority.load_manifest().recovery
    assert (entry and entry.record.weights_hash) == (b"30" if confirms_new_plan else None)
    assert "plan has changed" in result.stderr


def test_signed_plan_that_is_outdated_during_the_prompt_is_not_pushed(node, monkeypatch):
    node.run_recover(answers="y\nn\n")
    fence = node.signed
    node.run_recover(answers="y\n")
    node.install_manifest(fence)
    confirm_prompts(monkeypatch, lambda: setattr(node, "surviving_step", 30))
    with pytest.raises(RecoveryError, match="newer weights"):
        node.run_recover()
    assert node.signed == fence
    node.run_recover("--yes")
    assert node.manifest.recovery.record.weights_hash == b"30"


@pytest.mark.parametrize("is_dropped", [False, True])
def test_order_that_a_recovery_dropped_is_neither_shown_nor_checked(node, is_dropped):
    first, authority = node.manifest, node.authority
    ordered = authority.sign_successor(changes.order_rollback(first, Version(3, bytes(32), 0)))
    node.manifest = authority.sign_successor(replace(ordered, generation=1))
    record = node.plan_recovery().entry.record
    entry = Entry(record.replace_fields(rollback_serial=ordered.serial * is_dropped), b"")
    recovered = authority.sign_successor(changes.start_generation(node.manifest, entry))
    shown = run_command("consortium", "show", "--authority", authority.directory)
    assert shown["order"] == (None if is_dropped else "a rollback to step 3")
    with nullcontext() if is_dropped else pytest.raises(ConfigurationError, match="not store"):
        check_rollback_target(first, recovered, [])
