"""Creates the sources of a store whose format had none."""

import msgspec

from parallax_walk.notes.changes import ImportRefusedError
from parallax_walk.notes.contract import SourceKind
from parallax_walk.notes.migrations.answers import convert_answers
from parallax_walk.notes.store.sources import EARLIER_SOURCE_ID, Policy, Source, write_source
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.store.writer import StoreWriter

_FORMAT_SETTING = "converted_format_version"
_ANY_UNNAMED_NOTE = f"""
SELECT 1 FROM heads WHERE source_id = {EARLIER_SOURCE_ID} AND patient != x''
    AND text_digest IN (SELECT text_digest FROM notes)"""


def convert_sources(writer: StoreWriter, format_version: int) -> None:
    answers = msgspec.json.decode(data := writer.read_setting("answers", b"{}"))
    had_only_patients = answers.get("had_only_patients", False)
    if format_version < 4:
        query = "SELECT min(is_patient) FROM units WHERE unit_id IN (SELECT unit_id FROM notes)"
        had_only_patients = bool(writer.read_integer(query))
    trusted = {
        (bool(source["key"].get("names")), source["key"].get("note_id_prefix") or "")
        for source in answers.get("sources", ())
        if source.get("values", {}).get("trusts_note_ids")
    }
    contracts = convert_answers(data, format_version, had_only_patients)
    for source_id, contract in enumerate(contracts, 1):
        is_trusted = (contract.kind == SourceKind.TABLE, contract.key_prefix) in trusted
        is_trusted |= answers.get("trusts_note_ids", False) and len(answers["tables"]) < 2
        policy = Policy(
            trusts_note_ids=is_trusted, has_ordered_runs=True, earlier_format_version=format_version
        )
        write_source(writer, Source(source_id, contract.name, contract, policy))
    writer.execute("DELETE FROM settings WHERE name = 'answers'")
    writer.write_setting(_FORMAT_SETTING, format_version)


def check_inherited_sources(tables: NoteTables, sources: list[Source]) -> None:
    """Call it for the sources of a run that adds notes."""
    needs_snapshot = any(
        source.contract
        and source.contract.kind == SourceKind.FHIR
        and not (source.policy.has_snapshot or source.policy.trusts_note_ids)
        for source in sources
    )
    if not needs_snapshot or tables.writer.read_setting(_FORMAT_SETTING) != 3:
        return
    if tables.writer.read_integer(_ANY_UNNAMED_NOTE):
        raise ImportRefusedError(
            None,
            "nothing was changed, because release 0.4.0 did not store how FHIR patients and "
            "documents were identified; pass --trust-note-ids if they have the same ids as before "
            "the upgrade. Otherwise run `parallax data link` with both identifiers of each removed "
            "patient, and import a full export with --snapshot",
        )
    tables.writer.write_setting(_FORMAT_SETTING, 0)
