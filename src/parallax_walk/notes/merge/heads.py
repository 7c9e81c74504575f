"""Merges the staged changes into the tables `heads` and `history`.

SQL handles the two common cases, in which a note's only change is its first or is already a head.
"""

import functools
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from parallax_walk.notes.changes import (
    NO_VERSION,
    TIME_TYPE,
    Action,
)
from parallax_walk.notes.merge import rule
from parallax_walk.notes.merge.clocks import create_clock, read_present_versions
from parallax_walk.notes.merge.conflicts import (
    Conflict,
    find_key_conflict,
    list_other_sources,
    merge_heads,
)
from parallax_walk.notes.merge.disputes import Dispute, DisputeError, find_disputes
from parallax_walk.notes.merge.options import MergeOptions
from parallax_walk.notes.merge.patients import Cause
from parallax_walk.notes.merge.repetitions import RepetitionTracker
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, UNKNOWN_VERSION, Changes, Head
from parallax_walk.notes.merge.staging import HEAD_COLUMNS, Row, Stage
from parallax_walk.notes.merge.unseen_rows import RowCounter, forget_absent_rows
from parallax_walk.notes.migrations.versions import convert_heads
from parallax_walk.notes.readers.report import MAX_LISTED_PROBLEM_COUNT
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID, Source, write_source
from parallax_walk.notes.store.tables import NoteTables

_STAGED_COLUMNS = ", ".join(f"staged.{name}" for name in HEAD_COLUMNS.split(", "))
# Comparing unordered changes takes quadratic time, and a column with more identifies no note.
_MAX_TIE_COUNT = 16
_FIRST, _REPEATED, _CONTESTED = range(3)
_MERGE_SINGLE_CHANGES = (
    f"""CREATE TEMPORARY TABLE staged_keys AS SELECT staged.key, row_id, CASE
        WHEN count(*) > 1 OR action NOT IN {LIVE_ACTIONS} THEN {_CONTESTED}
        WHEN EXISTS (SELECT 1 FROM heads WHERE key = staged.key) THEN iif(
            EXISTS (SELECT 1 FROM heads WHERE ({HEAD_COLUMNS}) = ({_STAGED_COLUMNS})),
            {_REPEATED}, {_CONTESTED})
        WHEN EXISTS (SELECT 1 FROM history
            WHERE key = staged.key AND patient NOT IN (x'', staged.patient)) THEN {_CONTESTED}
        ELSE {_FIRST} END AS state
    FROM staged GROUP BY key""",
    # The rows that are heads, at most one for each note.
    "CREATE TEMPORARY TABLE current_rows (row_id INTEGER PRIMARY KEY)",
    # The rows that give a note a patient whom it has not had.
    "CREATE TEMPORARY TABLE new_rows (row_id INTEGER PRIMARY KEY)",
    "CREATE TEMPORARY TABLE deleting_rows (row_id INTEGER PRIMARY KEY)",
    "CREATE TEMPORARY TABLE outdated_rows (row_id INTEGER PRIMARY KEY)",
    "CREATE TEMPORARY TABLE unreadable_rows (row_id INTEGER PRIMARY KEY)",
    f"INSERT INTO new_rows SELECT row_id FROM staged_keys WHERE state = {_FIRST} ORDER BY 1",
    f"""INSERT INTO current_rows
    SELECT row_id FROM staged_keys WHERE state != {_CONTESTED} ORDER BY 1""",
    f"""INSERT INTO heads SELECT {_STAGED_COLUMNS}, 0
    FROM staged INDEXED BY staged_by_key WHERE +row_id IN new_rows""",
)
_MARK_FUTURE_VERSIONS = f"""INSERT OR IGNORE INTO marks SELECT key, min_version FROM staged
WHERE min_version > ? AND substr(min_version, 1, 1) = x'{TIME_TYPE.hex()}'"""


class ConflictList:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._counts = stage, Counter[Conflict]()
        self._row_ids: dict[Conflict, list[int]] = defaultdict(list)
        self._disputes: set[Dispute] = set()

    def add_dispute(self, key: bytes) -> None:
        """The run's refusal withholds the stored note with this key."""
        self._disputes |= find_disputes(self._stage.tables, key)

    def add_conflict(self, conflict: Conflict, row_id: int) -> None:
        self._counts[conflict] += 1
        if self._counts[conflict] <= MAX_LISTED_PROBLEM_COUNT:
            self._row_ids[conflict].append(row_id)

    def raise_first(self) -> None:
        for conflict in Conflict:
            if count := self._counts[conflict]:
                error = self._stage.create_refusal(self._row_ids[conflict], count, conflict.value)
                raise DisputeError(error, self._disputes) if self._disputes else error


def read_heads(tables: NoteTables, key: bytes) -> set[Head]:
    return {Head(*row[1:]) for row in tables.execute("SELECT * FROM heads WHERE key = ?", (key,))}


def write_heads(tables: NoteTables, key: bytes, heads: set[Head], others: Iterable[Head]) -> None:
    """Replace the heads of a note, and keep the payloads of its other changes."""
    tables.execute("DELETE FROM heads WHERE key = ?", (key,))
    for head in heads:
        tables.execute(f"INSERT OR IGNORE INTO heads VALUES (?{', ?' * len(head)})", (key, *head))
    live_payloads = {head[:2] for head in heads if head.is_live}
    for other in others:
        payloads = {other[:2] if other.is_live else (other.patient, b"")} - live_payloads
        if other.is_undated and live_payloads:
            payloads.add(rule.RECREATED)
        for payload in filter(any, payloads):
            tables.execute("INSERT OR IGNORE INTO history VALUES (?, ?, ?)", (key, *payload))


class HeadMerger:
    """Valid for one run. It fills the temporary tables that say what each staged row means."""

    def __init__(self, stage: Stage, options: MergeOptions, conflicts: ConflictList) -> None:
        self._stage, self._options, self._conflicts = stage, options, conflicts
        self._tables, self._patients = stage.tables, stage.patients
        # The notes for which a stored answer has prevailed over this run's.
        self.overruled_count = 0
        self._repetitions = RepetitionTracker(stage.tables)
        self._import_version, self._future_version = read_present_versions()
        self._get_clock = functools.cache(
            lambda item: create_clock(stage.get_source(item).contract)
        )

    def merge_rows(self) -> None:
        for statement in _MERGE_SINGLE_CHANGES:
            self._tables.execute(statement)
        forget_absent_rows(self._tables, f"SELECT key FROM staged_keys WHERE state = {_REPEATED}")
        self._tables.execute(_MARK_FUTURE_VERSIONS, (self._future_version,))
        source = f"staged_keys CROSS JOIN staged USING (key) WHERE state = {_CONTESTED}"
        for key, rows in itertools.groupby(self._stage.read_rows(source), lambda row: row.key):
            note_rows = list(rows)
            tie_counts = Counter(change.max_version for change in {row.change for row in note_rows})
            if tie_counts[max(tie_counts)] > _MAX_TIE_COUNT:
                self._conflicts.add_conflict(Conflict.WITHIN_RUN, note_rows[0].row_id)
            else:
                self._merge_note(key, note_rows)

    def _merge_note(self, key: bytes, rows: list[Row]) -> None:
        stored, find_patient = read_heads(self._tables, key), self._patients.find_unit_root
        changes, row_ids = self._collect_changes(key, stored, rows)
        counter = RowCounter(self._tables, key, changes, [row.change for row in rows])
        unseen = counter.list_unseen_rows()
        further_versions = self._repetitions.record_deletions(key, (row.change for row in rows))
        if any(row.is_deletion and not row.max_version for row in unseen):
            further_versions.add(NO_VERSION)
        changes = changes._replace(further_versions=further_versions, unseen=unseen)
        candidates, heads = merge_heads(changes, self._options, find_patient)
        if changes.resolutions and (self._options.deleted_notes or self._options.conflicts):
            unanswered = changes._replace(resolutions=frozenset())
            _, other_heads = merge_heads(unanswered, self._options, find_patient)
            self.overruled_count += isinstance(other_heads, set) and other_heads != heads
        source = self._stage.get_source(rows[0].change.source_id)
        if self._has_other_prefix(source, changes):
            heads = Conflict.OTHER_PREFIX
        elif heads not in (Conflict.WITHIN_RUN, Conflict.PRESUMED_ORDER):
            heads = self._find_identity_conflict(source, changes) or heads
        if heads is Conflict.WITH_DELETION:
            self._conflicts.add_dispute(key)
        if isinstance(heads, Conflict):
            new_ids = (row_ids[head] for head in candidates.difference(changes.stored))
            self._conflicts.add_conflict(heads, max(new_ids, default=rows[-1].row_id))
            return
        self._add_pairs(changes, row_ids)
        losers = {head for head in candidates - heads if head.action != Action.UNREADABLE}
        for head in candidates - heads - losers:
            self._mark_row("unreadable_rows", row_ids[head])
        counter.record_rows(losers & changes.unseen if heads <= changes.stored else set())
        if losers:
            self._record_answer(key, changes, losers, heads)
        retractions = (*losers, *(changes.incoming if changes.resolutions else ()))
        if any(head.is_deletion for head in retractions) and any(head.is_live for head in heads):
            self._repetitions.record_export(key)
        if new_heads := heads.difference(changes.stored):
            # A head with another type of version would conflict with each later change.
            types = {head.max_version[:1] for head in new_heads if head.is_live} - {NO_VERSION}
            heads = {head for head in heads if not types or head.max_version[:1] in types}
        others = {*changes.stored, *changes.incoming} - heads
        has_future_head = any(map(changes.is_future, heads))
        for head in others:
            lacks_version = changes.has_versions and not head.max_version
            if head.is_live and (lacks_version or changes.is_future(head)):
                self._add_mark(key, rule.digest_change(head))
            is_repeatable = (head in candidates or has_future_head) and changes.is_repeatable(head)
            if head.is_deletion and not (head.is_undated or is_repeatable):
                for mark in (rule.digest_change(head), rule.ANY_DELETION):
                    self._add_mark(key, mark)
        if others or heads != stored:
            write_heads(self._tables, key, heads, others)
        if any(head.is_deletion for head in changes.stored):
            new_heads = {head for head in new_heads if head.is_live}
        self._mark_rows(rows, row_ids, heads, new_heads)

    def _record_answer(
        self, key: bytes, changes: Changes, losers: set[Head], heads: set[Head]
    ) -> None:
        """The answer also covers the run's superseded rows, which a later export may repeat."""
        is_erased = any(head.is_deletion for head in heads)
        for loser in losers:
            if loser.is_live and is_erased:
                self._add_mark(key, rule.digest_change(loser))
        # A stored text without a version may become current again.
        final = {head for head in losers if head.max_version not in (NO_VERSION, UNKNOWN_VERSION)}
        final |= {head for head in changes.incoming if head.action != Action.UNREADABLE} - heads
        if self._options.deleted_notes is None and not changes.has_versions:
            # An answer about texts says nothing of a retraction that may follow the new one.
            final = {head for head in final if head in losers or not head.is_deletion}
        # An earlier answer may have ordered an equal row the other way.
        for loser, winner in itertools.product(losers, heads & changes.unseen):
            values = (key, rule.digest_resolution(winner, loser))
            self._tables.execute("DELETE FROM resolutions WHERE key = ? AND digest = ?", values)
        for loser, winner in itertools.product(final, heads):
            values = (key, rule.digest_resolution(loser, winner, changes.is_repeatable(loser)))
            self._tables.execute("INSERT OR IGNORE INTO resolutions VALUES (?, ?)", values)

    def _find_identity_conflict(self, source: Source, changes: Changes) -> Conflict | None:
        """A remembered --trust-note-ids covers only the other sources for which it was given."""
        policy, find_patient = source.policy, self._patients.find_unit_root
        source_ids = list_other_sources(changes, find_patient)
        if not policy.trusts_note_ids:
            return Conflict.OTHER_SOURCE if source_ids else find_key_conflict(changes, find_patient)
        for other in map(self._stage.get_source, source_ids - {EARLIER_SOURCE_ID}):
            if other.name in policy.shared_sources or source.name in other.policy.shared_sources:
                continue
            if not self._options.trusts_note_ids:
                return Conflict.OTHER_SOURCE
            policy.shared_sources.add(other.name)
            write_source(self._tables.writer, source)
        return None

    def _has_other_prefix(self, source: Source, changes: Changes) -> bool:
        """The identifier 17 under the prefix R has the key of another source's R17."""
        return any(
            head.source_id not in (source.source_id, EARLIER_SOURCE_ID)
            and self._stage.get_source(head.source_id).key_prefix != source.key_prefix
            and any(change.text_digest != head.text_digest for change in changes.incoming)
            for head in changes.stored
        )

    def _collect_changes(
        self, key: bytes, stored: set[Head], rows: list[Row]
    ) -> tuple[Changes, dict[Head, int]]:
        """Also return the `row_id` of each incoming change."""
        execute, incoming = self._tables.execute, {row.change for row in rows}
        source = self._stage.get_source(rows[0].change.source_id)
        stored = convert_heads(stored, incoming, source)
        history = set(execute("SELECT patient, text_digest FROM history WHERE key = ?", (key,)))
        options = self._options
        is_restored = options.restores_withdrawn and any(change.is_live for change in incoming)
        if is_restored:
            history |= {(head.patient, b"") for head in stored if head.is_deletion}
            stored = {head for head in stored if not head.is_deletion}
        if is_restored or (
            options.replaces_answers and (options.deleted_notes or options.conflicts)
        ):
            execute("DELETE FROM resolutions WHERE key = ?", (key,))
        digests = execute("SELECT digest FROM resolutions WHERE key = ?", (key,))
        has_versions = bool(source.contract and source.contract.version_scale)
        query = "SELECT 1 FROM marks WHERE key = ? AND value = ?"
        changes = Changes(
            stored,
            incoming,
            history,
            {item for (item,) in digests},
            has_versions,
            source.policy.has_ordered_runs,
            self._get_clock(source.source_id),
            self._import_version,
            self._future_version,
            self._tables.key.empty_text,
            lambda value: bool(self._tables.writer.read_integer(query, key, value)),
        )
        row_ids = {rule.bound_deletion(row.change, changes): row.row_id for row in rows}
        return changes._replace(incoming=row_ids.keys()), row_ids

    def _add_pairs(self, changes: Changes, row_ids: dict[Head, int]) -> None:
        """Pair each number that is new to the note with its neighbor in the order of versions."""
        former = {patient for patient, _ in changes.history if patient}
        known = former.union(head.patient for head in changes.stored)
        chain = [head for head in (*changes.stored, *changes.incoming) if head.patient]
        if known.issuperset(head.patient for head in chain):
            return
        chain.sort(key=lambda head: (head.max_version, head not in changes.stored, head))
        for head in (head for head in chain if head.patient not in known):
            self._mark_row("new_rows", row_ids[head])
        if known.isdisjoint(head.patient for head in chain):
            for patient in former:
                self._patients.add_pair(patient, chain[0].patient, Cause.KEY, row_ids[chain[0]])
        for earlier, later in itertools.pairwise(chain):
            if new_heads := [head for head in (later, earlier) if head.patient not in known]:
                row_id = row_ids[new_heads[0]]
                self._patients.add_pair(earlier.patient, later.patient, Cause.KEY, row_id)

    def _mark_rows(
        self, rows: list[Row], row_ids: dict[Head, int], heads: set[Head], new_heads: set[Head]
    ) -> None:
        find_patient = self._patients.find_unit_root
        texts = {head.text_digest for head in heads if head.is_live}
        numbers = {b"", *(find_patient(head.patient) for head in heads)}
        for row in rows:
            patient, text_digest, *_ = change = row.change
            if change.is_live and not (text_digest in texts and find_patient(patient) in numbers):
                self._mark_row("outdated_rows", row.row_id)
        if incoming := heads.intersection(row_ids):
            head = max(incoming, key=lambda head: (bool(head.patient), head in new_heads, head))
            if head.is_live or head in new_heads:
                self._mark_row("current_rows" if head.is_live else "deleting_rows", row_ids[head])

    def _add_mark(self, key: bytes, value: bytes) -> None:
        self._tables.execute("INSERT OR IGNORE INTO marks VALUES (?, ?)", (key, value))

    def _mark_row(self, table: str, row_id: int) -> None:
        self._tables.execute(f"INSERT OR IGNORE INTO {table} VALUES (?)", (row_id,))
