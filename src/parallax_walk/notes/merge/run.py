"""The steps that apply a staged run to the store."""

from collections.abc import Mapping, Set

from parallax_walk.notes.contract import Contract, fold_name
from parallax_walk.notes.merge import exclusion, snapshots
from parallax_walk.notes.merge.disputes import release_notes
from parallax_walk.notes.merge.evidence import add_staged_pairs
from parallax_walk.notes.merge.guards import (
    check_added_key_column,
    check_changed_keys,
    check_erased_share,
    check_key_column,
)
from parallax_walk.notes.merge.heads import ConflictList, HeadMerger
from parallax_walk.notes.merge.notes import NoteUpdater
from parallax_walk.notes.merge.options import Conflicts, DeletedNotes, MergeCounts, MergeOptions
from parallax_walk.notes.merge.questions import apply_policies, check_placeholders, settle_questions
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.scales import convert_versions
from parallax_walk.notes.merge.staging import Stage
from parallax_walk.notes.migrations.sources import check_inherited_sources
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID, Source, add_source, write_source


def update_sources(
    stage: Stage, contracts: Mapping[str, Contract], names: Set[str], options: MergeOptions
) -> list[Source]:
    """Store the contracts and the policies of the run's sources. Return those in `names`."""
    sources = [add_source(stage.sources, name) for name in contracts]
    for source in sources:
        stored, contract, policy = source.contract, contracts[source.name], source.policy
        is_declared = stored and (options.replaces_answers or not stored.is_draft)
        if stored and is_declared and stored.version_scale not in ("", contract.version_scale):
            for source_id in (
                source.source_id,
                *[EARLIER_SOURCE_ID] * bool(policy.earlier_format_version),
            ):
                convert_versions(stage.tables, source_id, stored, contract)
        key_columns = {
            fold_name(item.columns.get("note_id", "")) for item in (stored or contract, contract)
        }
        if len(key_columns - {""}) > 1 and not options.is_snapshot:
            check_key_column(stage, source.source_id)
        if stored and contract.has_role("note_id") and not stored.has_role("note_id"):
            stage.newly_identified_source_ids.add(source.source_id)
        if options.moved_notes and options.moved_notes.is_policy:
            policy.moved_notes = options.moved_notes
        if options.conflicts in (Conflicts.LATER_RUN, Conflicts.ASK):
            policy.has_ordered_runs = options.conflicts == Conflicts.LATER_RUN
        policy.trusts_note_ids |= options.trusts_note_ids
        policy.has_snapshot |= options.is_snapshot and source.name in names
        source.contract = contract
        write_source(stage.tables.writer, source)
    return [source for source in sources if source.name in names]


def merge_run(
    stage: Stage, sources: list[Source], options: MergeOptions, notices: list[str]
) -> MergeCounts:
    """Raise ImportRefusedError if a note, a patient or the run's extent needs an answer."""
    patients, tables, counts = stage.patients, stage.tables, MergeCounts()
    conflicts, source_ids = ConflictList(stage), {source.source_id for source in sources}
    listed_count = patients.withdrawals.removed_count
    patients.update_units()
    had_notes = tables.find_note("1") is not None
    merger = HeadMerger(stage, options, conflicts)
    merger.merge_rows()
    conflicts.raise_first()
    if merger.overruled_count:
        notices.append(
            f"{merger.overruled_count:,} note(s) keep the opposite answer of an earlier run. To "
            "change it, repeat the run with --replace-answers."
        )

    updater = NoteUpdater(stage, counts, conflicts)
    updater.apply_deletions()
    if options.restores_withdrawn:
        exclusion.restore_rows(stage)
    patients.withdraw_linked_numbers()
    counts.withdrawn_count = exclusion.exclude_withdrawn_rows(
        stage, options.deleted_notes, conflicts
    )
    updater.apply_current_rows()
    conflicts.raise_first()
    release_notes(tables, options.deleted_notes == DeletedNotes.KEEP)
    absent_counts = {}
    if options.is_snapshot:
        absent_counts[EARLIER_SOURCE_ID] = _retire_earlier_notes(stage, notices)
        absent_counts |= {item: snapshots.delete_absent_notes(tables, item) for item in source_ids}
        counts.absent_count = sum(absent_counts.values())
    elif had_notes:
        for source in sources:
            check_changed_keys(stage, source, options.replaces_answers)
        for source_id in stage.newly_identified_source_ids:
            check_added_key_column(stage, source_id)

    add_staged_pairs(patients)
    check_placeholders(stage, options)
    apply_policies(stage)
    settle_questions(stage, options)
    if options.restores_withdrawn:
        exclusion.restore_rows(stage)
    patients.erase_withdrawn_patients()

    read_integer = tables.writer.read_integer
    counts.outdated_count = read_integer("SELECT count(*) FROM outdated_rows")
    counts.duplicate_count = read_integer(
        f"SELECT count(*) FROM staged WHERE action IN {LIVE_ACTIONS}"
    ) - (counts.added_count + counts.amended_count + counts.outdated_count + counts.withdrawn_count)
    counts.removed_count = patients.withdrawals.removed_count - listed_count
    check_inherited_sources(tables, sources if counts.added_count else [])
    check_erased_share(
        stage, source_ids, counts, absent_counts, updater.cut_row_ids, options.max_erased_count
    )
    counts.removed_count += listed_count
    counts.merged_patient_count = patients.merged_count
    return counts


def _retire_earlier_notes(stage: Stage, notices: list[str]) -> int:
    """Delete the notes of an earlier release that the snapshot of no source has had."""
    names = [
        source.name
        for source in stage.sources.values()
        if not source.policy.has_snapshot
        and source.contract
        and (source.contract.columns or not source.contract.is_draft)
    ]
    if not names:
        return snapshots.delete_absent_notes(stage.tables, EARLIER_SOURCE_ID)
    if snapshots.has_absent_notes(stage.tables, EARLIER_SOURCE_ID):
        notices.append(
            "The notes of an earlier release that no export has named stay until these sources "
            f"have had a --snapshot too: {', '.join(names)}."
        )
    return 0
