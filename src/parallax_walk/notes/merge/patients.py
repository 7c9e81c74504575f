"""Derives the patients from explicit links, and finds the record numbers that need an answer.

A source's link or an answer makes two numbers one patient. A pair only says that two numbers have
shared something. Pairs connect numbers into groups, and a group with two patients who have notes
or are withdrawn is a question.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from enum import StrEnum
from typing import NamedTuple

from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.merge.components import Components
from parallax_walk.notes.merge.links import read_links
from parallax_walk.notes.merge.units import regroup_units
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals

_SELECT_HOLDER = """
SELECT notes.unit_id FROM units CROSS JOIN notes
ON notes.unit_id = coalesce(successor_id, units.unit_id) WHERE digest = ? LIMIT 1"""


class Cause(StrEnum):
    KEY = "key"
    TEXTS = "texts"
    # One text of a withdrawn patient.
    TEXT = "text"
    # The two differ only in their number format.
    SPELLING = "spelling"
    # A source has linked the two, and may no longer do so. Only a removal asks about it.
    FORMER_LINK = "former link"
    # An earlier release has merged the two. They remain one unit until an answer denies that.
    EARLIER_MERGE = "earlier merge"


class Pair(NamedTuple):
    patient: bytes
    other: bytes
    cause: str


class Question(NamedTuple):
    """`numbers` has one number of each patient who has notes and is not withdrawn.

    Unless `has_several_units`, an earlier release or a doubtful link has merged them all.
    """

    pairs: list[Pair]
    numbers: set[bytes]
    withdrawn_numbers: set[bytes]
    unit_ids: set[int]
    has_several_units: bool


class Patients:
    """Valid for one transaction. `new_pairs` has the staged row that has shown each pair."""

    def __init__(self, withdrawals: Withdrawals) -> None:
        self.withdrawals, self.tables = withdrawals, withdrawals.tables
        self.new_pairs: dict[Pair, int] = {}
        self.merged_count = 0
        self.update_units()

    def update_units(self) -> None:
        """Call it after a link or an answer was stored."""
        overruled = set(self._read_pairs(Kind.OVERRULED_LINK))
        stated, doubtful = read_links(self.tables)
        links = {*self._read_pairs(Kind.SAME_PATIENT), *stated} - overruled
        self._links = Components(links)
        self.find_root = self._links.find_root
        self._denials = set(map(self._get_roots, self._read_pairs(Kind.SAME_PATIENT, False)))
        query = "SELECT patient, other FROM pairs WHERE cause = ?"
        doubtful.update(self.tables.execute(query, (Cause.EARLIER_MERGE,)))
        merges = filter(self.is_undecided, doubtful)
        self._units = Components([*links, *merges])
        self._unit_members = self._units.list_members()
        self.merged_count += regroup_units(self.withdrawals, list(self._unit_members.values()))

    def is_known(self, number: bytes) -> bool:
        return (
            self.find_unit_root(number) in self._unit_members
            or self.tables.find_unit("digest = ?", number) is not None
            or self.withdrawals.is_withdrawn((Kind.PATIENT, number))
        )

    def find_unit_root(self, number: bytes) -> bytes:
        return self._units.find_root(number)

    def is_undecided(self, numbers: tuple[bytes, bytes]) -> bool:
        roots = self._get_roots(numbers)
        return len(roots) == 2 and roots not in self._denials

    def add_pair(self, patient: bytes, other: bytes, cause: Cause, row_id: int = 0) -> None:
        pair = Pair(min(patient, other), max(patient, other), cause)
        query = "INSERT OR IGNORE INTO pairs VALUES (?, ?, ?)"
        if patient and other and patient != other and self.tables.execute(query, pair).rowcount:
            self.new_pairs[pair] = row_id

    def answer_pair(self, numbers: tuple[bytes, bytes], is_same_patient: bool) -> None:
        """An earlier answer prevails. `update_units` must follow."""
        if not self.is_undecided(numbers):
            return
        self.withdrawals.record_answer(*numbers, is_same_patient)
        roots = self._get_roots(numbers)
        if not is_same_patient:
            self._denials.add(roots)
            return
        self._links.add_edge(*numbers)
        self._units.add_edge(*numbers)
        self._denials |= {self._get_roots(item) for item in self._denials if item & roots}

    def answer_questions(
        self, answer_question: Callable[[Question], dict[Pair, bool]]
    ) -> list[Question]:
        """Ask until there is no further answer, and return the questions that remain."""
        while True:
            questions = self.list_questions()
            answers = [item for question in questions for item in answer_question(question).items()]
            if not answers:
                return questions
            for pair, is_same_patient in answers:
                self.answer_pair(pair[:2], is_same_patient)
            self.update_units()

    def list_questions(self) -> list[Question]:
        pairs = [Pair(*row) for row in self.tables.execute("SELECT * FROM pairs")]
        links = self.tables.execute("SELECT patient, other FROM links WHERE patient != other")
        pairs += [Pair(min(link), max(link), Cause.FORMER_LINK) for link in links]
        edges = {
            pair: (self.find_root(pair.patient), self.find_root(pair.other))
            for pair in pairs
            if self.is_undecided(pair[:2])
        }
        groups = Components(edges.values())
        group_edges: dict[bytes, dict[Pair, tuple[bytes, bytes]]] = defaultdict(dict)
        for pair, edge in edges.items():
            group_edges[groups.find_root(edge[0])][pair] = edge
        withdrawn = set(map(self.find_root, self.withdrawals.list_values(Kind.PATIENT)))
        questions = (self._build_question(item, withdrawn) for item in group_edges.values())
        return list(filter(None, questions))

    def withdraw_linked_numbers(self) -> set[bytes]:
        """Return all withdrawn numbers."""
        members, listed = (
            self._links.list_members(),
            set(self.withdrawals.list_values(Kind.PATIENT)),
        )
        numbers = listed.union(*(members.get(self.find_root(number), ()) for number in listed))
        self.withdrawals.record_entries((Kind.PATIENT, number) for number in numbers - listed)
        return numbers

    def erase_withdrawn_patients(self, id_kind: Kind | None = None) -> None:
        """Erase each unit whose numbers are all withdrawn."""
        numbers = self.withdraw_linked_numbers()
        for number in sorted(numbers):
            members = self._unit_members.get(self.find_unit_root(number), [number])
            if numbers.issuperset(members) and (unit_id := self.find_holder(number)):
                self.withdrawals.withdraw_notes("unit_id = ?", unit_id, id_kind=id_kind)
                self.withdrawals.clear_entries((Kind.UNMATCHED, member) for member in members)

    def restore_patients(self, numbers: Iterable[bytes]) -> None:
        roots = set(map(self.find_unit_root, numbers))
        listed = self.withdrawals.list_values(Kind.PATIENT)
        self.withdrawals.clear_entries(
            (Kind.PATIENT, number) for number in listed if self.find_unit_root(number) in roots
        )

    def _build_question(
        self, edges: dict[Pair, tuple[bytes, bytes]], all_withdrawn: set[bytes]
    ) -> Question | None:
        nodes = {node for edge in edges.values() for node in edge}
        holders = {node: unit_id for node in nodes if (unit_id := self.find_holder(node))}
        withdrawn, numbers = nodes & all_withdrawn, holders.keys() - all_withdrawn
        # A snapshot may have erased the texts that the other number now has in another split.
        new_text_pairs = (pair for pair in edges if pair.cause in (Cause.TEXTS, Cause.SPELLING))
        occupied = withdrawn.union(
            holders, *(edges[pair] for pair in new_text_pairs if pair in self.new_pairs)
        )
        has_several_units = len({holders.get(node, node) for node in occupied}) > 1
        if not numbers or not (withdrawn or has_several_units):
            return None
        pairs = [
            pair for pair in _prune_leaves(edges, occupied) if not withdrawn.issuperset(edges[pair])
        ]
        return Question(pairs, numbers, withdrawn, set(holders.values()), has_several_units)

    def find_holder(self, number: bytes) -> int:
        """Return the unit that has notes of this patient, or 0."""
        if unit_id := self.tables.writer.read_integer(_SELECT_HOLDER, number):
            return unit_id
        # A link may name a number that has no unit.
        others = self._unit_members.get(self.find_unit_root(number), ())
        unit_ids = (self.tables.writer.read_integer(_SELECT_HOLDER, other) for other in others)
        return next(filter(None, unit_ids), 0)

    def _get_roots(self, numbers: Iterable[bytes]) -> frozenset[bytes]:
        return frozenset(map(self.find_root, numbers))

    def _read_pairs(self, kind: Kind, is_set: bool = True) -> Iterator[tuple[bytes, bytes]]:
        for value in self.withdrawals.list_values(kind, is_set):
            numbers = value[:DIGEST_BYTES], value[DIGEST_BYTES:]
            yield min(numbers), max(numbers)


def _prune_leaves(edges: dict[Pair, tuple[bytes, bytes]], kept_nodes: set[bytes]) -> list[Pair]:
    """Return the pairs without those that lead only to nodes other than `kept_nodes`."""
    incident: dict[bytes, set[Pair]] = defaultdict(set)
    for pair, edge in edges.items():
        for node in edge:
            incident[node].add(pair)
    nodes = list(incident)
    while nodes:
        node = nodes.pop()
        neighbors = {item for pair in incident[node] for item in edges[pair]} - {node}
        if len(neighbors) == 1 and node not in kept_nodes:
            nodes.append(neighbors.pop())
            incident[nodes[-1]] -= incident.pop(node)
    return sorted(set().union(*incident.values()))
