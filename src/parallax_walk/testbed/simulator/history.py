"""The true history of a simulation: the chosen records of each recovery generation, replayed."""

from collections import Counter
from collections.abc import Mapping, Sequence

from parallax_walk.adapter.codec import round_weights
from parallax_walk.adapter.update import apply_update
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Ballot, Kind, Record, Version, Voter
from parallax_walk.testbed.checks.checker import check_ancestor, check_chain
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.trainer import create_run_weights, create_update


def get_required_vote_count(committee: Sequence[Voter]) -> int:
    """Return four, or all of fewer. It is independent of the protocol's rule, which it checks."""
    return min(len(committee), 4)


def can_prove_ancestor(record: Record, slot: int) -> bool:
    """Return whether `record` identifies its ancestor in `slot`, by hash or by listed election."""
    election_slots = (record.election_slot, *(start for start, _ in record.earlier_elections))
    return record.slot <= slot + 1 or min(election_slots) <= slot


class Lineage:
    """One chain from genesis. `records` is indexed by slot."""

    def __init__(self, genesis: Record, weights: dict[bytes, Weights]) -> None:
        """`weights` is shared by all lineages, because an order can name an abandoned version."""
        self.records = [genesis]
        # Each published version, with the record that published it.
        self.published = {genesis.published: genesis}
        # The slots whose weights a later recovery record could not resume from.
        self.discarded_slots: set[int] = set()
        self._weights = weights
        self._versions = {(0, genesis.weights_hash)}
        self._data_positions: Counter[int] = Counter()

    def __contains__(self, record: Record) -> bool:
        return record.slot < len(self.records) and self.records[record.slot].hash == record.hash

    def has_retained(self, record: Record) -> bool:
        return record in self and record.slot not in self.discarded_slots

    def append_record(self, record: Record, rollbacks: dict[int, Version]) -> None:
        """Replay `record`. `rollbacks` has the ordered versions, by the serial of the order."""
        parent = self.records[-1]
        for violation in check_chain(parent, [record]):
            raise ViolationError(violation)
        weights_hash = parent.weights_hash
        if record.kind is Kind.UPDATE and record.visit is not None:
            position = self._data_positions[record.author]
            ancestor = record.visit.ancestor
            for violation in check_ancestor(record, reversed(self.records)):
                raise ViolationError(violation)
            base = self._weights[ancestor.weights_hash if ancestor else weights_hash]
            base = round_weights(base, ancestor.grid_multiple if ancestor else 1)
            update = create_update(base, record.author, position)
            weights = apply_update(self._weights[weights_hash], update)
            weights = weights.match_hash(record.weights_hash) or weights
            weights_hash = weights.weights_hash
            self._weights[weights_hash] = weights
            self._data_positions[record.author] += record.visit.step_count
        elif record.kind is Kind.ROLLBACK:
            if record.rollback_serial <= parent.rollback_serial:
                raise ViolationError(f"P2: slot {record.slot} repeats a rollback order")
            if record.run == parent.run:
                weights_hash = rollbacks[record.rollback_serial].weights_hash
            elif record.weights_hash in self._weights and not record.update_count:
                weights_hash = record.weights_hash
        elif record.kind is Kind.RECOVER and record.weights_hash in self._weights:
            weights_hash = record.weights_hash
        elif record.kind is Kind.MEMBERSHIP and record.weights_hash != weights_hash:
            weights = self._weights[weights_hash].name_cryptographically()
            weights_hash = weights.weights_hash
            self._weights[weights_hash] = weights
        if record.weights_hash != weights_hash:
            raise ViolationError(
                f"P2: replaying the ledger gives other weights in slot {record.slot}"
            )
        self._versions.add((record.step, record.weights_hash))
        if record.kind is Kind.RECOVER:
            # `Checker.check_recovery` requires these weights to have been published before.
            self._versions.add((record.published.step, record.published.weights_hash))
        if (record.published.step, record.published.weights_hash) not in self._versions:
            raise ViolationError(f"P3: slot {record.slot} publishes weights outside the ledger")
        self.published.setdefault(record.published, record)
        self.records.append(record)


class History:
    """A generation that a recovery has replaced can still choose records until it is fenced.

    Each line of chosen records is one of its generation's `branches`. A replacement abandons the
    unwitnessed end of a line. Only an exempt conflict gives a generation two `witnessed_heads`.
    """

    def __init__(self, manifest: Manifest, initial_weights: Weights) -> None:
        self.proposed: dict[bytes, Record] = {manifest.genesis.hash: manifest.genesis}
        self.rollbacks: dict[int, Version] = {}
        self.initial_weights = initial_weights
        self._weights = {manifest.genesis.weights_hash: initial_weights}
        # The first weights of each run, which every site can derive.
        self.initial_hashes = {manifest.genesis.weights_hash}
        self._run_ids = {manifest.genesis.weights_hash: 0}
        self.newest = Lineage(manifest.genesis, self._weights)
        self.lineages = {0: self.newest}
        self.branches = {0: [self.newest]}
        # By generation, with the last to advance at the end.
        self.witnessed_heads = {0: [manifest.genesis]}
        self.witnessed_hashes = {manifest.genesis.hash}
        self._certified_heads: dict[tuple[int, Ballot], Record] = {}

    @property
    def witnessed(self) -> Record:
        """The newest generation's last witnessed record."""
        return self.witnessed_heads[max(self.witnessed_heads)][-1]

    def get_replayed_weights(self) -> Mapping[bytes, Weights]:
        """Return a live view of the weights of all chosen records, by hash."""
        return self._weights

    def add_run(self, manifest: Manifest) -> Weights:
        """Return the initial weights of the newest run of `manifest`."""
        weights = create_run_weights(manifest.model, manifest.run.run_id)
        self._weights[weights.weights_hash] = weights
        self.initial_hashes.add(weights.weights_hash)
        self._run_ids[weights.weights_hash] = manifest.run.run_id
        return weights

    def check_run(self, weights_hash: bytes, run_id: int) -> None:
        """Weights belong to the run under which they were first replayed."""
        if (own_id := self._run_ids.get(weights_hash, run_id)) != run_id:
            raise ViolationError(f"weights of run id {own_id} are used under run id {run_id}")

    def check_visit_run(
        self, weights: Weights, run_id: int, ancestor: Record | None, grid_multiple: int
    ) -> None:
        """A rounded checkpoint of `ancestor` can equal weights of another run, such as zeros."""
        has_other_run = self._run_ids.get(weights.weights_hash, run_id) != run_id
        if has_other_run and ancestor is not None and grid_multiple > 1:
            expected = round_weights(self._replay_weights(ancestor), grid_multiple)
            if ancestor.run.run_id == run_id and expected.match_hash(weights.weights_hash):
                self.check_run(ancestor.weights_hash, run_id)
                return
        self.check_run(weights.weights_hash, run_id)

    def _replay_weights(self, record: Record) -> Weights:
        """Return the weights of `record`, which need not be chosen, and change no lineage."""
        weights, line = dict(self._weights), [record]
        while line[-1].slot:
            line.append(self.proposed[line[-1].parent_hash])
        lineage = Lineage(line.pop(), weights)
        for child in reversed(line):
            lineage.append_record(child, self.rollbacks)
        return weights[record.weights_hash]

    def is_ancestor(self, ancestor: Record, record: Record) -> bool:
        """A record counts as its own ancestor."""
        while record.slot > ancestor.slot:
            record = self.proposed[record.parent_hash]
        return record.hash == ancestor.hash

    def is_chosen(self, record: Record) -> bool:
        """A recovery record also commits the uncommitted records that it adopts."""
        return any(record in lineage for items in self.branches.values() for lineage in items)

    def list_conflicting(self, first: Record, second: Record) -> list[Record]:
        """Return the records that the two lines do not share, or none if one extends the other."""
        lines: tuple[list[Record], list[Record]] = [first], [second]
        while lines[0][-1].hash != lines[1][-1].hash:
            line = max(lines, key=lambda item: item[-1].slot)
            line.append(self.proposed[line[-1].parent_hash])
        return [*lines[0][:-1], *lines[1][:-1]] if min(map(len, lines)) > 1 else []

    def choose_record(self, record: Record) -> list[Record]:
        """Extend or start a branch of the record's generation, and return the new records."""
        head = self._certified_heads.get(record.rank[:2], record)
        if conflicting := self.list_conflicting(head, record):
            raise ViolationError(f"P4: two records were chosen in slot {conflicting[-1].slot}")
        self._certified_heads[record.rank[:2]] = max(head, record, key=lambda item: item.slot)
        lineage = next(
            (
                item
                for item in self.branches[record.generation]
                if record in item or self.is_ancestor(item.records[-1], record)
            ),
            None,
        )
        if lineage is None:
            shared = record
            while not self.is_chosen(shared):
                shared = self.proposed[shared.parent_hash]
            lineage = self._create_lineage(shared)
            self.branches[record.generation].append(lineage)
        records = self._extend_lineage(lineage, record)
        if record.rank > self.lineages[record.generation].records[-1].rank:
            self._follow_lineage(lineage)
        return records

    def witness_record(self, record: Record) -> list[Record]:
        """Make the chosen `record` final, and return it with its ancestors that were not."""
        heads = self.witnessed_heads[record.generation]
        heads[:] = [*(head for head in heads if not self.is_ancestor(head, record)), record]
        if record not in self.lineages[record.generation]:
            self._follow_lineage(self.list_branches(record)[0])
        records = []
        while record.hash not in self.witnessed_hashes:
            self.witnessed_hashes.add(record.hash)
            records.append(record)
            record = self.proposed[record.parent_hash]
        return records[::-1]

    def list_branches(self, record: Record, generation: int | None = None) -> list[Lineage]:
        """Return the branches of `generation`, by default its own, that share most of `record`."""
        branches = self.branches[record.generation if generation is None else generation]
        while not (closest := [item for item in branches if record in item]):
            record = self.proposed[record.parent_hash]
        return closest

    def start_generation(self, record: Record) -> Lineage:
        self.proposed[record.hash] = record
        if record.weights_hash not in self._weights:
            # The weights of a proposal that was never chosen must follow from its ancestors too.
            source = next(
                r for r in self.proposed.values() if r.weights_hash == record.weights_hash
            )
            self._create_lineage(source)
        lineage = self._create_lineage(record)
        self.branches[record.generation], self.witnessed_heads[record.generation] = [lineage], []
        self._follow_lineage(lineage)
        self.witness_record(record)
        return lineage

    def _find_kept_slot(self, lineage: Lineage, weights_hash: bytes) -> int:
        """Return the last slot of `lineage` that the weights contain. They can be beyond it."""
        slots = [item.slot for item in lineage.records if item.weights_hash == weights_hash]
        if slots:
            return slots[-1]
        for record in self.proposed.values():
            if record.weights_hash == weights_hash and record.kind is Kind.UPDATE:
                while record not in lineage and record.kind is not Kind.RECOVER:
                    record = self.proposed[record.parent_hash]
                slots.append(record.slot if record in lineage else 0)
        return max(slots, default=0)

    def _follow_lineage(self, lineage: Lineage) -> None:
        self.lineages[lineage.records[-1].generation] = lineage
        self.newest = self.lineages[max(self.lineages)]

    def _create_lineage(self, record: Record) -> Lineage:
        lineage = Lineage(self.newest.records[0], self._weights)
        self._extend_lineage(lineage, record)
        return lineage

    def _extend_lineage(self, lineage: Lineage, record: Record) -> list[Record]:
        line = []
        while record.slot >= len(lineage.records):
            line.append(record)
            record = self.proposed[record.parent_hash]
        line.reverse()
        for child in line:
            if child.kind is Kind.RECOVER:
                kept_slot = self._find_kept_slot(lineage, child.weights_hash)
                lineage.discarded_slots.update(range(kept_slot + 1, child.slot))
            lineage.append_record(child, self.rollbacks)
            self._run_ids.setdefault(child.weights_hash, child.run.run_id)
            for item in (child, child.staged, child.published):
                self.check_run(item.weights_hash, child.run.run_id)
        return line
