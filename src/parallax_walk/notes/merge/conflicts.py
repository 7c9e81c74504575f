"""Finds the notes whose changes a run may not apply, and orders heads by the run's answers."""

from collections.abc import Callable, Set
from dataclasses import replace
from enum import Enum

from parallax_walk.notes.changes import TIME_TYPE, Action, decode_sequence_number
from parallax_walk.notes.merge.components import Components
from parallax_walk.notes.merge.options import Conflicts, DeletedNotes, MergeOptions
from parallax_walk.notes.merge.rule import Changes, Head, list_unretracted_heads, merge_changes
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID

_IDENTIFIER_REMEDY = (
    "pass --trust-note-ids if it is the same note, a new source's --note-id-prefix NAME if this "
    "export numbers its notes separately, or --note-id-column '' with --replace-answers if the "
    "column does not identify a note"
)
# Returns one digest for all numbers of a patient.
FindPatient = Callable[[bytes], bytes]


class Conflict(Enum):
    """The value is the cause and the remedy."""

    REUSED_KEY = (
        "a note with this identifier has another text, and another patient, none or a higher "
        "versionId; " + _IDENTIFIER_REMEDY
    )
    OTHER_SOURCE = f"another source has stored a note with this identifier; {_IDENTIFIER_REMEDY}"
    OTHER_PREFIX = (
        "a source with another --note-id-prefix has stored a note with this identifier; import "
        "this export under a prefix that starts no other identifier, such as lab:"
    )
    OTHER_TYPE = f"an identifier names a plain note and a supervised example; {_IDENTIFIER_REMEDY}"
    WITHIN_RUN = (
        "this run has different texts or patients for one note identifier, and no version orders "
        "them; pass --line-column if they are its parts, --version-column or --order file-name if "
        "they are its versions, or --note-id-column '' if they are different notes. Otherwise "
        "import only the latest"
    )
    PRESUMED_ORDER = (
        "this run has several new texts for one note, and a version that is missing or in the "
        "future does not order them; correct that version, or import only the latest. To take a "
        "version in the future as the latest, and a missing one or a former text as the oldest, "
        "pass --conflicts use-new"
    )
    WITH_STORED = (
        "a stored note has another text or patient, and no version shows that this row is later. "
        "It may be from an older export; pass --conflicts keep-stored or --conflicts use-new. "
        "If a later export may amend a note under the same version, pass --conflicts later-run "
        "once. Versions such as 1.9 and 1.10 need --version-format dotted or decimal"
    )
    WITH_DELETION = (
        "no version shows whether a note was deleted before or after this change. Versions are not "
        "trusted if they are of two sources, in the future, or close enough for a time zone or an "
        "exchanged day and month to reverse them; pass --deleted-notes keep or --deleted-notes "
        "erase"
    )
    REMOVED_TEXT = (
        "a note has a text that was removed for its patient under another identifier; pass "
        "--deleted-notes keep if only that double entry was meant, or --deleted-notes erase"
    )
    UNREADABLE = (
        "a note with an earlier text has no usable text in this export; correct the export, erase "
        "the note with `parallax data remove --note-id`, or keep the earlier text with "
        "--skip-bad-rows and without --snapshot"
    )
    UNTERMINATED = (
        "the file ends without a line break in a row that shortens a stored note; export it again, "
        "or append a line break if it is complete"
    )
    RETRACTION_WITHOUT_KEY = (
        "a retraction without an identifier has the text of a note that has one; export it with "
        "that identifier, or erase the note with `parallax data remove --notes`"
    )


def find_key_conflict(changes: Changes, find_patient: FindPatient) -> Conflict | None:
    """Check that the changes are of one note: equal texts and patients must connect them."""
    new_changes = {change for change in changes.incoming if change not in changes.stored}
    versions = [head for head in (*changes.stored, *new_changes) if head.is_live]
    if len({head.text_digest for head in versions}) > 1:
        payloads = (*changes.history, *(head[:2] for head in versions))
        graph = Components((find_patient(patient), text) for patient, text in payloads if patient)
        known_texts = {text for _, text in changes.history}
        unknown = (h for h in versions if h in changes.stored or h.text_digest not in known_texts)
        if len({graph.find_root(head.text_digest) for head in unknown}) > 1:
            return Conflict.REUSED_KEY
        if _has_reversed_counter(versions):
            return Conflict.REUSED_KEY
    payloads = (*changes.history, *(head[:2] for head in versions))
    numbers = {find_patient(patient) for patient, _ in payloads if patient}
    texts = {changes.empty_text, *(text for _, text in payloads)}
    if any(head.is_live and head.patient for head in changes.stored) and any(
        head.is_deletion
        and head.patient
        and find_patient(head.patient) not in numbers
        and head.text_digest not in texts
        for head in new_changes
    ):
        return Conflict.REUSED_KEY
    return None


def _has_reversed_counter(versions: list[Head]) -> bool:
    """Whether a later FHIR document has a lower `versionId`, as one of another server may."""
    counted = sorted(
        head.min_version
        for head in versions
        if head.min_version == head.max_version and head.min_version.startswith(TIME_TYPE)
    )
    counters = list(map(decode_sequence_number, counted))
    return counters != sorted(counters)


def list_other_sources(changes: Changes, find_patient: FindPatient) -> set[int]:
    """Return the sources that have stored this key, if the run's source changes their note."""
    stored = [
        head for head in changes.stored if head.is_live or head.source_id != EARLIER_SOURCE_ID
    ]
    source_ids = {head.source_id for head in stored}
    texts = {payload[1] for payload in (*stored, *changes.history)}
    for change in changes.incoming:
        if change.source_id in source_ids or change.action == Action.UNREADABLE:
            continue
        is_same_note = change.text_digest in texts or not any(h.is_live for h in (change, *stored))
        if source_ids == {EARLIER_SOURCE_ID} and change.patient:
            is_same_note |= find_patient(change.patient) in {find_patient(h[0]) for h in stored}
        if not is_same_note:
            return source_ids
    return set()


def merge_heads(
    changes: Changes, options: MergeOptions, find_patient: FindPatient
) -> tuple[set[Head], set[Head] | Conflict]:
    """Return the changes that no other follows, and the result of `_resolve_heads` for them."""
    candidates = merge_changes(changes)
    heads = _resolve_heads(candidates, changes, options, find_patient)
    if heads is Conflict.WITHIN_RUN and changes.unseen:
        presumed = changes._replace(unseen=frozenset())
        answers = replace(options, conflicts=Conflicts.USE_NEW)
        presumed_heads = _resolve_heads(merge_changes(presumed), presumed, answers, find_patient)
        if isinstance(presumed_heads, set):
            heads = presumed_heads if options == answers else Conflict.PRESUMED_ORDER
    return candidates, heads


def _resolve_heads(
    heads: Set[Head], changes: Changes, options: MergeOptions, find_patient: FindPatient
) -> set[Head] | Conflict:
    """Return the heads that remain under the run's answers, or the question that has none."""

    def is_consistent(versions: Set[Head]) -> bool:
        numbers = {find_patient(head.patient) for head in versions if head.patient}
        return len({head.text_digest for head in versions}) < 2 and len(numbers) < 2

    versions = {head for head in heads if head.is_live}
    if deletions := {head for head in heads if head.is_deletion}:
        if not versions or options.deleted_notes == DeletedNotes.ERASE:
            return deletions
        if options.deleted_notes is None:
            return Conflict.WITH_DELETION
        if not is_consistent(versions) and (certain := list_unretracted_heads(heads, changes)):
            versions = certain
    if is_consistent(versions):
        return versions
    stored = versions.intersection(changes.stored)
    new = {head for head in versions if not (stored and is_consistent({head, *stored}))}
    if not is_consistent(new := new.intersection(changes.incoming)):
        if not stored or options.conflicts != Conflicts.KEEP_STORED:
            return Conflict.WITHIN_RUN
    elif new and options.conflicts not in (Conflicts.KEEP_STORED, Conflicts.USE_NEW):
        return Conflict.WITH_STORED
    return new if new and options.conflicts == Conflicts.USE_NEW else stored
