"""Checks the commit point against the bytes on the disks, and not against what the engines say."""

from collections.abc import Collection, Mapping, Sequence
from functools import lru_cache

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.records import INITIAL_BALLOT, Kind, Rank, Record
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import WitnessState
from parallax_walk.storage.layout import ACCEPTOR_KEY, IDENTITY_KEY, MANIFEST_KEY, WITNESS_KEY
from parallax_walk.testbed.simulator import thresholds
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.history import History
from parallax_walk.testbed.simulator.machine import Machine

# Most disks hold the same bytes.
decode_witness_state = lru_cache(16)(msgspec.msgpack.Decoder(WitnessState).decode)
_decode_identity = msgspec.msgpack.Decoder(Identity).decode


class WitnessChecker:
    def __init__(
        self, history: History, machines: Sequence[Machine], manifests: Mapping[bytes, Manifest]
    ) -> None:
        self._history = history
        self._machines = machines
        self._manifests = manifests
        # Each site, with its synced values, at the moment that it found its state to be lost.
        self._values_before_loss: list[tuple[int, Mapping[str, bytes]]] = []

    def record_identity(self, site: int, written: bytes) -> None:
        """What `site` synced before it noticed a rollback of its disk was a valid reply."""
        values = self._machines[site].disk.synced_values
        stored = values.get(IDENTITY_KEY)
        was_intact = stored is not None and not _decode_identity(stored).has_lost_state
        if was_intact and _decode_identity(written).has_lost_state:
            self._values_before_loss.append((site, values))

    def check_quorum(self, site: int, record: Record) -> None:
        """Require a witness quorum for `record`. A disk that has been replaced since counts too."""
        sites = {
            machine.site
            for machine in self._machines
            for values in (machine.disk.synced_values, *(x.erased_values for x in machine.damages))
            if self._is_witness(values, record)
        }
        sites.update(
            x for x, values in self._values_before_loss if self._is_witness(values, record)
        )
        memberships = self._list_memberships(record)
        if not thresholds.has_threshold(memberships, sites, thresholds.get_witness_count):
            raise ViolationError(
                f"P2: site {site} takes slot {record.slot} as witnessed by {len(sites)} members"
            )

    def check_memberships(self, record: Record) -> None:
        """An old list of members must last until a record with the new one is witnessed."""
        parent = self._history.proposed[record.parent_hash]
        if set(parent.memberships) <= set(record.memberships):
            return
        heads = self._history.witnessed_heads[record.generation]
        if not any(record.memberships[0] in head.memberships for head in heads):
            raise ViolationError(f"P2: slot {record.slot} drops a list of members too early")

    def check_promise(self, site: int, stored: bytes, written: bytes) -> None:
        old, new = decode_witness_state(stored), decode_witness_state(written)
        before, after = old.acknowledged.anchor, new.acknowledged.anchor
        is_acknowledged = after not in (before, new.witnessed.anchor)
        if before.generation == after.generation and (
            new.promised < old.promised
            or after.rank < before.rank
            or (is_acknowledged and after.configuration < old.promised)
        ):
            raise ViolationError(f"P1: member {site} broke its promise to {old.promised}")

    def is_conflict_exempt(self, records: Sequence[Record]) -> bool:
        """Return whether the documented number of disks forgot one of `records` unnoticed."""
        if not records:
            return False
        ranks = {rank for item in records for rank in (item.rank, (*item.rank[:2], 0))}
        parents = [self._history.proposed[item.parent_hash] for item in records]
        limits = [
            thresholds.get_rollback_limit(len(members))
            for record in (*records, *parents)
            for members in self._list_memberships(record)
        ]
        return sum(self._has_forgotten(item, ranks) for item in self._machines) >= min(limits)

    def get_manifest(self, record: Record) -> Manifest:
        serial = 1 if record.kind is Kind.GENESIS else record.manifest_serial
        return next(item for item in self._manifests.values() if item.serial == serial)

    def _list_memberships(self, record: Record) -> list[set[int]]:
        return thresholds.list_memberships(record, self.get_manifest(record))

    def _is_witness(self, values: Mapping[str, bytes], record: Record) -> bool:
        if WITNESS_KEY not in values or _decode_identity(values[IDENTITY_KEY]).has_lost_state:
            return False
        acknowledged = decode_witness_state(values[WITNESS_KEY]).acknowledged.anchor
        # A recovery overwrites the acknowledgment, which may still be on its way.
        is_overwritten = acknowledged.generation > record.generation
        return is_overwritten or self._history.is_ancestor(record, acknowledged)

    def _has_forgotten(self, machine: Machine, ranks: Collection[Rank]) -> bool:
        known = self._list_known_ranks({})
        for damage in machine.damages:
            known = list(map(max, known, self._list_known_ranks(damage.erased_values)))
            pairs = zip(self._list_known_ranks(damage.restored_values), known, strict=True)
            if damage.is_hidden and any(old < rank <= new for old, new in pairs for rank in ranks):
                return True
        return False

    def _list_known_ranks(self, values: Mapping[str, bytes]) -> list[Rank]:
        """Return the ranks of the fence, the promise, the acknowledgment and the vote."""
        manifest = self._manifests.get(values.get(MANIFEST_KEY, b""))
        promise = acknowledgment = vote = (0, INITIAL_BALLOT, 0)
        if WITNESS_KEY in values:
            state = decode_witness_state(values[WITNESS_KEY])
            acknowledgment = state.acknowledged.anchor.rank
            promise = acknowledgment[0], state.promised, 0
        if ACCEPTOR_KEY in values:
            vote = msgspec.msgpack.decode(values[ACCEPTOR_KEY], type=AcceptorState).chain.tail.rank
        fence = manifest.generation if manifest else 0, INITIAL_BALLOT, 0
        return [fence, promise, acknowledgment, vote]
