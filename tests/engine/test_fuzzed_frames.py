"""Seeded fuzzing of the engine's decoders and handlers, with mutations of captured traffic."""

from collections import defaultdict
from contextlib import suppress
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.engine import messages
from parallax_walk.engine.checkpoints.messages import (
    CheckpointRefused,
    PathLost,
    StartNotice,
    create_start_notice,
    verify_start_notice,
)
from parallax_walk.engine.consensus.writer import MAX_UNWRITTEN_ROW_COUNT
from parallax_walk.engine.log.backup_messages import (
    BackupCheckRequest,
    SnapshotChunk,
    SnapshotNotice,
    SnapshotRequest,
)
from parallax_walk.engine.log.messages import (
    DiffBackupRequest,
    DiffRequest,
    GapRequest,
    RelayProbe,
    StoredDiffRequest,
    TokenTail,
    WeightsBackupRequest,
)
from parallax_walk.engine.reservations.messages import (
    ProvisionalGuarantee,
    RemovalTimes,
    TableRequest,
)
from parallax_walk.engine.reservations.removal_times import RemovalTimeKeeper
from parallax_walk.errors import ConfigurationError, InvalidMessageError
from parallax_walk.overlay.router import Envelope
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.inputs import RequestReplacement
from parallax_walk.protocol.messages import (
    BackupsRevoked,
    BackupSummary,
    ForkProof,
    Message,
    MissedToken,
    ReplacementPhase,
    RowsSeen,
    Witnessed,
)
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.reservations import Guarantee
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.authority import SimulatedAuthority
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.liveness import check_liveness
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from tests.simulator.scripted import ScriptedSimulation

SITE_COUNT = 8
INTEGERS = (-(2**63), -1, 0, 1, SITE_COUNT, 1000, 2**31, 2**63 - 1, 2**64 - 1)
FLOATS = (float("nan"), float("inf"), -1.0, 0.0)
MUTATION_COUNT = 40
# These carry no signature. They have tests of their own, with more mutations.
TRUSTED_TYPES = (messages.LedgerRows, StartNotice, Witnessed)
# An array of three: format version 2, then the array of header fields.
RECORD_PREFIX = b"\x93\x02\xdc"


class FuzzedNetwork:
    """A simulation that keeps the frames of each message type, from a run with a regeneration."""

    def __init__(self, monkeypatch, seed):
        self.random = Random(seed)
        self.simulation = simulation = Simulation(replace(draw_schedule(3, SITE_COUNT), faults=()))
        self.frames = defaultdict(list)
        send_frame, check_event = simulation.links.send_frame, simulation.checker.check_event

        def capture_frame(site, neighbor, frame, priority):
            with suppress(msgspec.DecodeError, InvalidMessageError):
                payload = msgspec.msgpack.decode(frame, type=Envelope).payload
                message = messages.decode_message(payload)
                if isinstance(message, messages.TreeRequest | messages.TreeReply):
                    *_, message = msgspec.structs.astuple(message)
                self.frames[type(message)].append((site, neighbor, frame))
            send_frame(site, neighbor, frame, priority)

        def verify_manifest(host, signed_manifest):
            if signed_manifest not in simulation.manifests:
                raise ConfigurationError("the signature is invalid")
            return simulation.manifests[signed_manifest]

        monkeypatch.setattr(SimulatedHost, "verify_manifest", verify_manifest)

        def check_expected_event(host, event, fields):
            if not event.endswith("_rejected"):
                check_event(host, event, fields)

        simulation.links.send_frame = capture_frame
        simulation.checker.check_event = check_expected_event
        simulation.start()
        simulation.loop.run_for(3)
        holder = simulation.checker.chosen[-1].next_holder.site
        simulation.stop_site(holder, is_silent=False)
        simulation.loop.run_for(3)
        simulation.start_site(holder)
        simulation.sign_manifest(replace(simulation.manifest, serial=2))
        simulation.install_newest_manifest()
        # The restarted site has no links yet.
        site, peer, *_ = (item for item in range(SITE_COUNT) if item != holder)
        simulation.send_read(site, None)
        engine = simulation.hosts[site].engine
        engine.recovery_planner.plan_recovery(lambda result: None)
        engine.context.network.send(peer, messages.UpdateRefusal(engine.replica.anchor.hash, 2.0))
        engine.notices.announce(PauseCause.NEEDS_RECOVERY, [2])
        call_id = engine.context.create_id()
        engine.replica.apply_input(RequestReplacement(call_id, ReplacementPhase.PRE_VOTE))
        row = LedgerRow(engine.replica.anchor, engine.replica.committed.certificate)
        engine.context.network.send(peer, ForkProof(Fork(row, row)))
        engine.context.network.send(peer, messages.AncestryRequest(1))
        engine.context.network.send(peer, ProvisionalGuarantee(Guarantee(True, 8.0, 1e-7)))
        engine.context.network.send(peer, TableRequest(0, 0, [0], None, frozenset()))
        engine.context.network.send(peer, messages.FleetRequest(1))
        engine.context.network.send(peer, RowsSeen(0, 1, 1))
        other = simulation.hosts[peer].engine
        RemovalTimeKeeper(other.context, other.replica, other.neighbors)
        engine.context.network.send(peer, RemovalTimes(2, 1))
        simulation.loop.run_for(5)
        self._capture_lookahead_frames()

    def _capture_lookahead_frames(self):
        simulation = self.simulation
        SimulatedAuthority(simulation).set_lookahead_depth(3)
        simulation.loop.run_for(4)
        site, peer = (voter.site for voter in simulation.checker.chosen[-1].child_acceptors[:2])
        network = simulation.hosts[site].engine.context.network
        record = next(item for item in reversed(simulation.checker.chosen) if item.visit)
        network.send(peer, DiffRequest(record.visit.diff_hash, record.weights_hash))
        network.send(peer, DiffRequest(b"unknown", b"unknown"))
        network.send(peer, messages.WeightsRequest(1, [b"unknown"], [], 1))
        network.send(peer, messages.Resign([b"unknown"]))
        network.send(peer, GapRequest(record.slot, record.slot + 1))
        network.send(peer, StoredDiffRequest(record.weights_hash))
        network.send(peer, PathLost(1))
        network.send(peer, CheckpointRefused(1))
        chain = simulation.hosts[site].engine.replica.latest.chain
        network.send(peer, TokenTail(chain.anchor.rank, chain.entries[-1]))
        network.send(peer, RelayProbe(record.visit.diff_hash))
        network.send(
            peer, DiffBackupRequest(simulation.checker.chosen[record.slot - 1], record, record.hash)
        )
        holder = simulation.hosts[site].engine.context.holder
        network.send(peer, BackupSummary(record.step, record.weights_hash, frozenset([holder])))
        network.send(peer, BackupsRevoked(holder.boot_id))
        committed = simulation.hosts[site].engine.replica.committed
        network.send(peer, WeightsBackupRequest(committed))
        network.send(peer, MissedToken(committed, chain.entries[-1], chain.tail.hash, record))
        network.send(peer, SnapshotRequest(committed, (site,)))
        network.send(peer, SnapshotNotice(committed))
        network.send(peer, SnapshotChunk(committed.anchor.weights_hash, 0, 1, memoryview(b"bad")))
        network.send(peer, BackupCheckRequest(0))
        network.send_to_neighbors(simulation.links.endpoints[site], messages.RateProbeRequest(100))
        simulation.loop.run_for(1)

    def choose_frame(self, message_type):
        return self.random.choice(self.frames[message_type][-20:])

    def deliver_frame(self, sender, receiver, frame):
        self.simulation.hosts[receiver].engine.receive_frame(sender, frame)
        self.simulation.loop.run_for(0.002)

    def deliver_message(self, sender, receiver, message):
        envelope = Envelope(sender, True, True, [], memoryview(messages.encode_message(message)))
        self.deliver_frame(sender, receiver, msgspec.msgpack.encode(envelope))


def mutate_value(value, random):
    """Return a copy of a decoded value in which one part is replaced by one of the same type."""
    if isinstance(value, list):
        if not value or random.random() < 0.1:
            return random.choice(([], value * 2, value[1:], value[::-1]))
        index = random.randrange(len(value))
        return [*value[:index], mutate_value(value[index], random), *value[index + 1 :]]
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return random.choice((*INTEGERS, max(0, value - 1), min(value + 1, 2**64 - 1)))
    if isinstance(value, float):
        return random.choice(FLOATS)
    if isinstance(value, bytes) and value.startswith(RECORD_PREFIX) and random.random() < 0.9:
        return msgspec.msgpack.encode(mutate_value(msgspec.msgpack.decode(value), random))
    if isinstance(value, bytes):
        return random.choice((b"", value[:-1], value + b"\0", random.randbytes(len(value))))
    return random.choice((None, 0, "skip", "recover", "genesis"))


def mutate_message(frame, random):
    envelope = msgspec.msgpack.decode(frame, type=Envelope)
    tag, *fields = msgspec.msgpack.decode(envelope.payload)
    payload = msgspec.msgpack.encode([tag, *mutate_value(fields, random)])
    return msgspec.msgpack.encode(Envelope(envelope.origin, True, True, [], memoryview(payload)))


def test_truncated_frames_and_payloads_are_rejected(monkeypatch):
    network = FuzzedNetwork(monkeypatch, seed=0)
    counts, delivered_count = network.simulation.event_counts, 0
    for message_type in list(network.frames):
        for _ in range(10):
            sender, receiver, frame = network.choose_frame(message_type)
            payload = msgspec.msgpack.decode(frame, type=Envelope).payload
            prefix = payload[: network.random.randrange(len(payload))]
            for truncated in (
                frame[: network.random.randrange(len(frame))],
                msgspec.msgpack.encode(Envelope(sender, True, True, [], prefix)),
            ):
                network.deliver_frame(sender, receiver, truncated)
                delivered_count += 1
    assert counts["message_rejected"] == delivered_count
    assert check_liveness(network.simulation, set())


@pytest.mark.parametrize("seed", range(4))
def test_nonsensical_messages_raise_no_exception_and_the_walk_continues(monkeypatch, seed):
    network = FuzzedNetwork(monkeypatch, seed)
    simulation = network.simulation
    # The two messages of a tree are listed by their content.
    assert len(network.frames) + 2 >= len(Message.__subclasses__()) - 3
    for message_type in [item for item in network.frames if item not in TRUSTED_TYPES]:
        for _ in range(MUTATION_COUNT):
            sender, receiver, frame = network.choose_frame(message_type)
            network.deliver_frame(sender, receiver, mutate_message(frame, network.random))
    assert simulation.event_counts["message_rejected"] > 0
    assert check_liveness(simulation, set())


def forge_grid_multiples(simulation):
    """A replayed notice rarely arrives while its site awaits one, so alter those in transit."""
    for host in simulation.hosts.values():
        handlers = host.engine.context.network._handlers

        def receive_notice(origin, notice, handler=handlers[StartNotice][0]):
            handler(origin, replace(notice, grid_multiple=3))

        handlers[StartNotice] = [receive_notice]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("message_type", [Witnessed, StartNotice])
def test_corrupted_claims_deceive_no_site_and_do_not_stop_the_walk(monkeypatch, message_type, seed):
    network = FuzzedNetwork(monkeypatch, seed)
    if message_type is StartNotice:
        forge_grid_multiples(network.simulation)
    for _ in range(4 * MUTATION_COUNT):
        sender, receiver, frame = network.choose_frame(message_type)
        network.deliver_frame(sender, receiver, mutate_message(frame, network.random))
    assert check_liveness(network.simulation, set())


@pytest.mark.parametrize("field", ["record", "weights_hash", "grid_multiple"])
def test_notice_of_rounded_weights_is_refused_if_any_field_is_corrupted(field):
    record = ScriptedSimulation(3).checker.chosen[-1]
    notice = create_start_notice(record, b"rounded", 4)
    values = {"record": record.replace_fields(step=0), "weights_hash": b"other", "grid_multiple": 5}
    assert verify_start_notice(notice) == verify_start_notice(replace(notice, checksum=None))
    with pytest.raises(InvalidMessageError, match="checksum"):
        verify_start_notice(replace(notice, **{field: values[field]}))


def test_forged_ledger_rows_do_not_stop_the_walk_or_skip_the_ledger(monkeypatch):
    network = FuzzedNetwork(monkeypatch, seed=0)
    simulation = network.simulation
    for machine in simulation.machines:
        machine.disk.observe_batch = lambda values, rows: rows
    for _ in range(MUTATION_COUNT):
        sender, receiver, frame = network.choose_frame(messages.LedgerRows)
        network.deliver_frame(sender, receiver, mutate_message(frame, network.random))
    row = LedgerRow(simulation.checker.chosen[1].replace_fields(slot=2**31), None)
    network.deliver_message(1, 0, messages.LedgerRows([row]))
    saved_count = simulation.event_counts["saved"]
    simulation.loop.run_for(5)
    assert simulation.event_counts["saved"] > saved_count
    assert simulation.machines[0].disk.ledger_end < len(simulation.checker.chosen)


def test_advertisement_with_a_huge_sequence_is_ignored(monkeypatch):
    network = FuzzedNetwork(monkeypatch, seed=0)
    known = network.simulation.hosts[0].engine.context.topology.advertisements
    forged = [replace(known[site], sequence=2**64 - 1) for site in (0, 2)]
    network.deliver_message(1, 0, messages.Advertisements(forged))
    assert check_liveness(network.simulation, set())


def test_rows_that_await_a_failing_disk_are_bounded(monkeypatch):
    simulation = FuzzedNetwork(monkeypatch, seed=0).simulation
    replica = simulation.hosts[0].engine.replica
    simulation.machines[0].disk.is_full = True
    for _ in range(4):
        replica.writer.call_when_stored(lambda: None)
        replica.writer.add_rows([LedgerRow(replica.anchor, None)] * MAX_UNWRITTEN_ROW_COUNT)
        simulation.loop.run_for(0.1)
    assert replica.writer.storage_error is not None
    assert len(replica.writer._rows) <= MAX_UNWRITTEN_ROW_COUNT
