"""One site of a trace: the protocol's entry point, with a disk and an environment in memory."""

from typing import NamedTuple

import msgspec

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol import inputs, outputs
from parallax_walk.protocol.environment import DEFAULT_BACKUP_DESIGN, Process
from parallax_walk.protocol.forks import is_ancestor, is_conflict
from parallax_walk.protocol.holder import can_take_token
from parallax_walk.protocol.inventory import Inventory
from parallax_walk.protocol.machine import apply_input
from parallax_walk.protocol.messages import Commit, Votes
from parallax_walk.protocol.reads import is_read_confirmed
from parallax_walk.protocol.records import Holder, encode_vote
from parallax_walk.protocol.rejoin import renew_identity
from parallax_walk.protocol.state import ReplicaState, create_state
from tests.protocol.trace_text import format_sites


def copy_value(value):
    """Encode and decode `value`, as the network or the disk would."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=type(value))


def check_state(state):
    assert state.committed == state.acceptor.chain.get_prefix(1)
    assert not state.acceptor.chain.has_gap
    assert state.latest.chain.anchor == state.anchor
    assert state.latest.rank >= state.acceptor.accepted.rank
    assert all(entry.record.hash in state.uncommitted for entry in state.latest.chain.entries[1:])
    assert all(
        copy_value(value) == value for value in (state.acceptor, state.identity, state.witness)
    )
    assert state.witnessed.rank <= state.witness.acknowledged.anchor.rank <= state.anchor.rank
    assert not is_conflict(state.witnessed, state.anchor)
    assert state.fork is None or copy_value(state.fork) == state.fork
    return state


class Disk(NamedTuple):
    state: ReplicaState
    rows: tuple
    weights_hashes: frozenset


class Site:
    """Is its own `Environment`. A trace changes the attributes of that with `set`."""

    def __init__(self, cluster, index, state):
        self.cluster, self.index, self.state = cluster, index, state
        self.disk = self.empty_disk = self.backup = Disk(state, (), frozenset())
        self.site_keys = cluster.site_keys
        self.manifest_serial = self.time = 0
        self.is_connected = self.can_write = True
        self.max_protocol_level = 1
        self.backup_design = DEFAULT_BACKUP_DESIGN
        # While False, durable outputs wait, and a restart loses the changes.
        self.finishes_writes = True
        self.stores_weights = self.stores_diffs = self.expects_saves = True
        self.collector, self.is_batching = None, False
        self.process = Process(1, state.identity.voter_id)
        self.read_ids, self.unwritten_rows, self.waiting_outputs = [], [], []
        self.signing_key = self.site_keys[index][0]
        self.cached_hashes = set()

    @property
    def stored_generation(self):
        return self.disk.state.min_generation

    @property
    def member_list(self):
        return self.cluster.member_list

    def get_membership(self):
        return self.cluster

    def get_process(self, site):
        return self.cluster.sites[site].process

    def verify_signature(self, public_key, signature, data):
        return signature == public_key + data

    def has_log(self, chain):
        return self.cluster.has_lookahead

    def may_skip_write(self, record):
        stored = self.disk.state
        acknowledged = stored.witness.acknowledged.anchor
        is_stored = stored.identity == self.state.identity and is_ancestor(record, acknowledged)
        return is_stored and not self.finishes_writes

    def has_stored_weights(self, weights_hash):
        return weights_hash in self.disk.weights_hashes

    def has_stored_diff(self, weights_hash):
        return self.stores_diffs

    def get_inventory(self):
        return Inventory()

    def list_detached_diffs(self):
        return {}

    def count_unreadable_files(self):
        return 0

    def list_available_weights(self, recent_hashes):
        return sorted(self.disk.weights_hashes | self.cached_hashes.intersection(recent_hashes))

    def log(self, line):
        self.cluster.lines.setdefault(self.index, []).append(line)

    def store_weights(self, records):
        hashes = self.disk.weights_hashes.union(record.weights_hash for record in records)
        self.disk = self.disk._replace(weights_hashes=hashes)

    def restart(self, disk, continuity, boot_id):
        stored = disk.state
        identity = renew_identity(stored.identity, continuity, boot_id)
        values = (
            stored.acceptor,
            stored.witness,
            identity,
            stored.authored,
            stored.fork,
            stored.min_generation,
        )
        self.disk, self.state = disk, create_state(Holder(self.index, boot_id), *values)
        self.process = Process(boot_id, 0)
        self.read_ids, self.unwritten_rows, self.waiting_outputs = [], [], []
        self.apply_input(inputs.Start(stored.identity))

    def poll(self):
        """Give the inputs that the engine gives after every message."""
        if can_take_token(self.state):
            self.apply_input(inputs.TakeToken(self.expects_saves))
        self.apply_input(inputs.AcceptLatest(self.collector, self.is_batching))
        self.apply_input(inputs.AcknowledgeSaves())
        while self.read_ids and is_read_confirmed(self.state, self, self.read_ids[0]):
            self.log(
                f"answers read {self.read_ids.pop(0)} with step {self.state.anchor.published.step}"
            )
            if not self.read_ids:
                self.apply_input(inputs.FinishReads())

    def apply_input(self, event):
        formatter = self.cluster.formatter
        try:
            ready = apply_input(self.state, event, self)
        except (InvalidMessageError, ValueError) as error:
            self.log(f"raises {type(error).__name__}: {error}")
            return
        for line in formatter.describe_changes(self.state, ready):
            self.log(line)
        self.state = check_state(ready.state)
        if ready.is_chain_refused:
            self.log("refuses the chain")
        if ready.proposal is not None:
            self.log(f"proposes {formatter.format_proposal(ready.proposal)}")
            self.cluster.send_proposal(self.index, copy_value(ready.proposal), is_repeat=False)
        for output in ready.immediate_outputs:
            self.handle_output(output, "")
        if (slot := ready.first_abandoned_slot) is not None:
            self.log(f"abandons the rows from slot {slot} on")
            rows = tuple(row for row in self.disk.rows if row.record.slot < slot)
            self.disk = self.disk._replace(rows=rows)
        self.unwritten_rows += ready.rows
        self.waiting_outputs += ready.durable_outputs
        if self.finishes_writes:
            self.disk = Disk(self.state, (*self.disk.rows, *self.unwritten_rows), self.disk[2])
            for output in self.waiting_outputs:
                self.handle_output(output, "after its write, ")
            self.unwritten_rows, self.waiting_outputs = [], []

    def send(self, destinations, message, prefix=""):
        text = self.cluster.formatter.format_message(message)
        self.log(f"{prefix}sends {format_sites(destinations)} {text}")
        for destination in sorted(destinations):
            self.cluster.packets.append(
                (destination, inputs.Receive(self.index, copy_value(message)))
            )

    def handle_output(self, output, prefix):
        match output:
            case outputs.Send(destinations, message):
                self.send(destinations, message, prefix)
            case outputs.SendVotes(destination, ballot, record_hashes, voter_id):
                key = self.signing_key
                signatures = [(item, key + encode_vote(item, ballot)) for item in record_hashes]
                self.send([destination], Votes(ballot, signatures, voter_id), prefix)
            case outputs.AnnounceCommit(committed):
                self.send(self.cluster.members - {self.index}, Commit(committed), prefix)
            case outputs.AcknowledgeSave(entry):
                name = self.cluster.formatter.format_records([entry.record])
                self.log(f"{prefix}acknowledges {name} as saved")
            case outputs.AdvertiseVoter(voter_id):
                self.process = self.process._replace(voter_id=voter_id)
                self.log(f"{prefix}advertises voter {voter_id}")
            case outputs.RequestAncestry(neighbors, slot):
                self.log(f"{prefix}asks {format_sites(neighbors)} for the rows of slot {slot}")
            case outputs.CallMembers(request):
                self.send(self.cluster.reachable, request, prefix)
            case outputs.AnswerCall(caller, reply):
                self.send([caller], reply, prefix)
            case outputs.RecordHeartbeat(origin, proposal):
                if self.cluster.shows_heartbeats:
                    kind = "proposal" if proposal else "request"
                    self.log(f"counts a {kind} of s{origin} as a heartbeat")
            case _:
                raise AssertionError(f"unknown output {output!r}")
