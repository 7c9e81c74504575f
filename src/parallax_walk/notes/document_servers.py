"""Detects a change that one FHIR server of a source may make to another's document."""

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.identifier_systems import read_servers
from parallax_walk.notes.note import RETRACTED_STATUSES, NoteRecord
from parallax_walk.notes.source_answers import SourceAnswers
from parallax_walk.notes.tables import NoteTables


class DocumentServers:
    """Valid for one import. It covers the notes for which the store or the row names no server."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        # By source, the location of the first row that retracts or amends such a note.
        self._change_locations: dict[SourceAnswers, str] = {}

    def review_record(self, record: NoteRecord, id_digest: bytes, text_digest: bytes) -> None:
        """Call it before `check_identifier_systems` stores `record.note_servers`."""
        source = record.answers
        if source.stored.key.names or record.note_system:
            return
        if record.note_servers and record.note_servers not in source.stored.server_names:
            source.stored.server_names.append(record.note_servers)
        if source in self._change_locations:
            return
        stored = self._tables.find_note("id_digest = ?", id_digest)
        if (
            stored
            and (record.status in RETRACTED_STATUSES or stored.text_digest != text_digest)
            and not (record.note_servers and read_servers(self._tables, id_digest))
        ):
            self._change_locations[source] = record.format_location()

    def check_changes(self) -> None:
        """Call it after the last row, which may be the first that names a second server."""
        for source, location in self._change_locations.items():
            if _has_several_servers(source) and not source.trusts_note_ids:
                raise UncertainSourcesError(
                    location,
                    "this source has documents of several FHIR servers, and no fullUrl shows that "
                    "this change and the stored document with its id are of the same one; pass "
                    "--server-alias HOST=HOST once if the hosts are one server, --trust-note-ids "
                    "once if the servers share no document id, or else import each further server "
                    "with its own --note-id-prefix NAME",
                )


def _has_several_servers(source: SourceAnswers) -> bool:
    """Names are of one server if aliases or the sets of `server_names` connect them."""
    groups = [set(map(source.resolve_server, names)) for names in source.stored.server_names]
    connected = set(groups[0]) if groups else set()
    while names := {name for group in groups if group & connected for name in group} - connected:
        connected |= names
    return any(group.isdisjoint(connected) for group in groups)
