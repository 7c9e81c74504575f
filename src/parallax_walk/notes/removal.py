"""Carries out a request to withdraw patients and notes, or to link two record numbers."""

import contextlib
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.changes import Action, Change
from parallax_walk.notes.identifiers import add_prefix
from parallax_walk.notes.merge.evidence import add_requested_pairs
from parallax_walk.notes.merge.options import SamePatient
from parallax_walk.notes.merge.patients import Pair, Patients, Question
from parallax_walk.notes.merge.spellings import pair_requested_numbers
from parallax_walk.notes.merge.splits import publish_notes
from parallax_walk.notes.migrations.binary_identifiers import EarlierIdType
from parallax_walk.notes.migrations.digests import EarlierDigests
from parallax_walk.notes.migrations.entries import build_folded_entry
from parallax_walk.notes.readers.run import SourceReader
from parallax_walk.notes.site_store import complete_command, open_command
from parallax_walk.notes.store.sources import Source, list_contracts, read_sources
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.store.writer import StoreWriter
from parallax_walk.notes.withdrawals import relocation, removal_times, requests, restores
from parallax_walk.notes.withdrawals.entries import Kind
from parallax_walk.notes.withdrawals.site_files import CONFIG_FILE_NAME, find_site

_PADDING_HINT = (
    "An earlier release stored such a --note-id with leading zeros, or under a prefix with a "
    "further 0. To remove it, pass the zeros as in its export, or --notes."
)
_UNKNOWN_SITE_HINT = (
    "No node.toml was found. A node on this machine refuses a new notes directory that has these "
    "notes. To apply the removal to the site, repeat it with --config naming its node.toml."
)
_BOTH_WITHDRAWN_HINT = (
    "Both numbers are removed, which --different does not undo. If one is removed by mistake, pass "
    "--different, and then import its notes with `parallax data prepare --restore-withdrawn`."
)
_QUESTION = (
    "not complete: {}. Each has shared a note, texts, a link or its digits with another number, or "
    "an earlier release merged it with one, and no link says whether they are one patient. The "
    "notes in doubt are withheld, and not erased. Repeat the request with --moved-notes "
    "same-patient to erase them, or with --moved-notes other-patient to use them again. If an "
    "earlier release merged two patients, first import all notes of both again"
)


@dataclass(frozen=True)
class RemovalOptions:
    """The prefix of the note identifiers is `note_id_prefix`, or else that of `source_name`."""

    config_file: Path | None = None
    moved_notes: SamePatient | None = None
    earlier_id_type: EarlierIdType | None = None
    note_id_prefix: str = ""
    source_name: str | None = None
    confirms_restore: bool = False


@dataclass
class RemovalReport:
    """`unmatched` names each request that matched no note, now or earlier.

    `unanswered` names each request that has withheld notes, because it needs `--moved-notes`.
    With an `error`, the notes are no longer used, but the removal is not complete.
    """

    withdrawals_file: str
    removed_count: int = 0
    unmatched: list[str] = field(default_factory=list)
    unanswered: list[str] = field(default_factory=list)
    hints: list[str] = field(default_factory=list)
    has_notes_without_patient: bool = False
    needs_config: bool = False
    is_restore_unconfirmed: bool = False
    error: str | None = None


def remove_notes(
    directory: Path,
    patient_ids: Sequence[str] = (),
    note_ids: Sequence[str] = (),
    readers: Sequence[SourceReader] = (),
    options: RemovalOptions | None = None,
) -> RemovalReport:
    """Apply the site's list and the requests, and finish any earlier removal."""
    options = options or RemovalOptions()
    is_removal = bool(patient_ids or note_ids or readers)
    with _open_removal(directory, options, is_removal) as (patients, earlier_digests, report):
        withdrawals, sources = patients.withdrawals, read_sources(patients.tables.writer)
        numbers = [_convert_number(earlier_digests, patient_id) for patient_id in patient_ids]
        prefix = _select_prefix(sources, options) if note_ids else ""
        if not (prefix or options.source_name):
            _check_other_prefixes(patients.tables, sources, note_ids)
        keys = [Change("", Action.DELETE, add_prefix(prefix, item), None, b"") for item in note_ids]
        records = (
            row for reader in readers for row in reader.read_records(list_contracts(sources))
        )
        rows = (row for row in records if isinstance(row, Change) and (row.text or row.key))
        results: dict[str, Sequence[bool | None]] = {
            "note id": requests.withdraw_notes(patients, earlier_digests, keys),
            "note": requests.withdraw_notes(patients, earlier_digests, rows),
        }
        results = {"patient": _withdraw_patients(patients, numbers, options.moved_notes), **results}
        for kind, matches in results.items():
            for index, is_matched in enumerate(matches, 1):
                if not is_matched:
                    names = report.unanswered if is_matched is None else report.unmatched
                    names.append(f"{kind} {index}")
        if report.unmatched and earlier_digests.has_ambiguous_padding:
            report.hints.append(_PADDING_HINT)
        unit = numbers and withdrawals.tables.find_unit("NOT is_patient AND note_count")
        report.has_notes_without_patient = bool(unit)
        if report.unanswered:
            report.error = _QUESTION.format(", ".join(report.unanswered))
    return report


def link_patients(
    directory: Path, patient_ids: tuple[str, str], is_same_patient: bool, options: RemovalOptions
) -> RemovalReport:
    """Store whether two record numbers are one patient. It replaces any link or answer."""
    with _open_removal(directory, options) as (patients, earlier_digests, report):
        withdrawals, tables = patients.withdrawals, patients.tables
        converted_ids = (_convert_number(earlier_digests, item) for item in patient_ids)
        patient, other = map(tables.key.digest_patient_id, converted_ids)
        patients.update_units()
        if patient == other:
            raise ConfigurationError("the two arguments are the same record number")
        if not any(map(patients.is_known, (patient, other))):
            raise ConfigurationError(f"no import into {directory} has had either record number")
        withdrawals.record_answer(patient, other, is_same_patient)
        entry = (Kind.OVERRULED_LINK, withdrawals.encode_pair(patient, other))
        (withdrawals.clear_entries if is_same_patient else withdrawals.record_entries)([entry])
        patients.update_units()
        is_one_unit = patients.find_unit_root(patient) == patients.find_unit_root(other)
        if is_one_unit and not is_same_patient:
            raise ConfigurationError(
                "nothing was changed, because a third record number links these two; pass "
                "--different for the pair of numbers that was linked by mistake"
            )
        patients.erase_withdrawn_patients(Kind.PATIENT_NOTE_ID)
        if all(withdrawals.is_withdrawn((Kind.PATIENT, number)) for number in (patient, other)):
            report.hints.append(_BOTH_WITHDRAWN_HINT)
    return report


@contextlib.contextmanager
def _open_removal(
    directory: Path, options: RemovalOptions, is_removal: bool = False
) -> Iterator[tuple[Patients, EarlierDigests, RemovalReport]]:
    list_path = find_site(directory, options.config_file).withdrawals_path
    report = RemovalReport(str(list_path))
    with contextlib.closing(StoreWriter(directory)) as writer:
        with open_command(writer, list_path, None, options.confirms_restore) as patients:
            yield patients, EarlierDigests(patients.withdrawals, options.earlier_id_type), report
            if is_removal or options.confirms_restore:
                kind = Kind.REMOVAL_COMMAND if is_removal else Kind.CONFIRMED_RESTORE
                removal_times.record_command(patients.withdrawals, kind, list_path)
            publish_notes(patients)
            report.removed_count = patients.withdrawals.removed_count
        has_config = options.config_file or list_path.with_name(CONFIG_FILE_NAME).is_file()
        if not has_config and relocation.find_site_list(directory) is None:
            is_registered = relocation.register_local_list(list_path)
            report.hints.append(_UNKNOWN_SITE_HINT)
            # The owner's node cannot read another user's list.
            report.needs_config = not is_registered or os.geteuid() != directory.stat().st_uid
        report.is_restore_unconfirmed = restores.is_restore_unconfirmed(writer, list_path)
        report.is_restore_unconfirmed |= removal_times.is_removal_lost(writer, list_path)
        error = complete_command(writer, list_path, is_removal)
        if has_config and error is None:
            relocation.unregister_local_lists(writer)
        report.error = "; ".join(filter(None, (report.error, error))) or None


def _convert_number(earlier_digests: EarlierDigests, patient_id: str) -> str:
    change = earlier_digests.convert_change(Change("", Action.DELETE, None, patient_id, b""))
    return change.patient or ""


def _select_prefix(sources: dict[str, Source], options: RemovalOptions) -> str:
    if options.note_id_prefix or not options.source_name:
        return options.note_id_prefix
    if source := sources.get(options.source_name):
        return source.key_prefix
    raise ConfigurationError(
        f"--source {options.source_name!r} is unknown; `parallax data sources` lists the sources"
    )


def _check_other_prefixes(
    tables: NoteTables, sources: dict[str, Source], note_ids: Sequence[str]
) -> None:
    for source in (source for source in sources.values() if source.key_prefix):
        for note_id in note_ids:
            digest = tables.key.digest_note_id(add_prefix(source.key_prefix, note_id))
            if tables.find_note("id_digest = ?", digest):
                raise ConfigurationError(
                    f"nothing was changed, because source {source.name!r} has such a --note-id "
                    f"under its prefix; pass --source with one of {', '.join(sources)}"
                )


def _withdraw_patients(
    patients: Patients, patient_ids: list[str], answer: SamePatient | None
) -> list[bool | None]:
    """Return whether each request has matched a note, or None if it needs an answer."""
    withdrawals, key = patients.withdrawals, patients.tables.key
    numbers = list(map(key.digest_patient_id, patient_ids))
    for patient_id, number in zip(patient_ids, numbers, strict=True):
        requests.record_request(withdrawals, (Kind.PATIENT, number))
        withdrawals.record_entries([build_folded_entry(key, patient_id)])
    patients.update_units()
    pair_requested_numbers(patients, patient_ids)
    add_requested_pairs(patients, numbers)

    def answer_question(question: Question) -> dict[Pair, bool]:
        """Answer for the pairs of the requested numbers first, which may settle the question."""
        named = [item for item in numbers if patients.find_root(item) in question.withdrawn_numbers]
        withdrawals.clear_entries((Kind.UNMATCHED, number) for number in named)
        roots = set(map(patients.find_root, named))
        own_pairs = [
            p for p in question.pairs if roots.intersection(map(patients.find_root, p[:2]))
        ]
        pairs = (own_pairs or question.pairs) if roots else ()
        return dict.fromkeys(pairs, answer == SamePatient.SAME_PATIENT)

    questions = patients.answer_questions(answer_question) if answer else patients.list_questions()
    patients.erase_withdrawn_patients(Kind.PATIENT_NOTE_ID)
    doubtful = set().union(*(question.withdrawn_numbers for question in questions))
    return [
        None
        if patients.find_root(number) in doubtful
        else not withdrawals.is_withdrawn((Kind.UNMATCHED, number))
        for number in numbers
    ]
