"""Detects FHIR identifiers that have the same value and different systems."""

from collections.abc import Set

from parallax_walk.notes.answers import Answers, UncertainSourcesError
from parallax_walk.notes.digests import DIGEST_BYTES
from parallax_walk.notes.note import NoteRecord, PatientLink
from parallax_walk.notes.source_answers import Question, SameText
from parallax_walk.notes.tables import NoteTables
from parallax_walk.notes.withdrawals import Kind, Withdrawals

_PATIENT_SYSTEM_REASON = (
    "a patient of another identifier system has the same value; pass --patient-system URL with a "
    "system whose values are unique within the site"
)


def check_identifier_systems(tables: NoteTables, record: NoteRecord) -> None:
    """Raise UncertainSourcesError for such an identifier. Its digest is of the value alone."""
    if record.note_id and record.note_system:
        digest = tables.key.digest_note_id(record.note_id)
        if (
            _replace_system(tables, digest, record.note_system)
            and not record.answers.trusts_note_ids
        ):
            raise UncertainSourcesError(
                record.format_location(),
                "a document of another identifier system has the same value, or a posted one with "
                "another identifier or text has the same id; import each system with its own "
                "--note-id-prefix NAME, omit the id of a POST, or pass --trust-note-ids if it is "
                "one note",
            )
    if record.patient_id and record.patient_system:
        digest = tables.key.digest_patient_id(record.patient_id)
        if _replace_system(tables, digest, record.patient_system) and not record.answers.get_answer(
            Question.PATIENT_SYSTEM
        ):
            raise UncertainSourcesError(record.format_location(), _PATIENT_SYSTEM_REASON)
    if record.patient_id and record.patient_host is not None:
        _check_patient_host(tables, record, tables.key.digest_patient_id(record.patient_id))
    if record.note_id and record.note_servers:
        digest = tables.key.digest_note_id(record.note_id)
        if _add_server(tables, record, digest, record.note_servers):
            raise UncertainSourcesError(
                record.format_location(),
                "a document on another server has the same id; pass --server-alias HOST=HOST once "
                "if both hosts are one server (HOST/PATH=HOST/PATH for two base paths of one "
                "host), or else import each server with its own --note-id-prefix NAME",
            )


def read_servers(tables: NoteTables, digest: bytes) -> dict[bytes, bytes]:
    """Return the rows that `_add_server` has stored for the id with `digest`."""
    query = "SELECT * FROM identifier_systems WHERE digest > ? AND digest <= ?"
    return dict(tables.execute(query, (digest, digest + b"\xff" * DIGEST_BYTES)))


def _add_server(tables: NoteTables, record: NoteRecord, digest: bytes, names: Set[str]) -> bool:
    """Return whether the id with `digest` had only servers other than the one with `names`.

    An id has a row for each name, whose key continues `digest`.
    """

    def digest_name(name: str) -> bytes:
        return tables.key.digest_hash(name.encode(errors="surrogatepass"))

    host_digests = read_servers(tables, digest)
    is_known = any(
        any(digest + digest_name(name) in host_digests for name in bases)
        or any(digest_name(name) in host_digests.values() for name in other_hosts)
        for bases, other_hosts in map(record.answers.list_equivalent_servers, names)
    )
    for name in names:
        row = (digest + digest_name(name), digest_name(name.partition("/")[0]))
        if row[0] not in host_digests:
            tables.execute("INSERT INTO identifier_systems VALUES (?, ?)", row)
    return bool(host_digests) and not is_known


def _check_patient_host(tables: NoteTables, record: NoteRecord, patient_digest: bytes) -> None:
    is_other = _add_server(tables, record, patient_digest, {record.patient_host or ""})
    if is_other and record.answers.get_answer(Question.MOVED_NOTES) != SameText.SAME_PATIENT:
        raise UncertainSourcesError(
            record.format_location(),
            "a subject on another server has the same id; pass --server-alias HOST=HOST if both "
            "hosts are one server (HOST/PATH=HOST/PATH for two base paths of one host), "
            "--moved-notes same-patient if only these are one patient, or "
            "else name subjects by identifier and pass --patient-system URL",
        )


def confirm_link(withdrawals: Withdrawals, link: PatientLink, answers: Answers) -> bool:
    """Return whether `link` holds. Its `foreign_identifier` may equal another patient's number."""
    if link.foreign_identifier is None:
        return True
    tables, (value, system) = withdrawals.tables, link.foreign_identifier
    digests = set(map(tables.key.digest_patient_id, (link.former_patient_id, link.patient_id)))
    units = {digest: tables.find_unit("digest = ?", digest) for digest in digests}
    if len({tables.get_survivor(unit).digest if unit else key for key, unit in units.items()}) == 1:
        return True
    digest, location = tables.key.digest_patient_id(value), f"{link.file!r}, {link.position}"
    if link.mixed_system is not None:
        return _confirm_mixed_link(tables, link.mixed_system, location, answers)
    is_known = units[digest] or withdrawals.is_withdrawn((Kind.PATIENT, digest))
    query = "SELECT 1 FROM identifier_systems WHERE digest = ?"
    if is_known and not tables.writer.read_integer(query, digest):
        answer = answers.given.get(Question.MOVED_NOTES)
        if answer is None:
            raise UncertainSourcesError(
                location,
                "a linked identifier of another system equals a known record number; pass "
                "--moved-notes same-patient if they are one patient, or else --patient-system URL "
                "with the system of the current record numbers",
            )
        if answer == SameText.OTHER_PATIENT:
            return False
    if _replace_system(tables, digest, system):
        raise UncertainSourcesError(location, _PATIENT_SYSTEM_REASON)
    return True


def _confirm_mixed_link(tables: NoteTables, system: str, location: str, answers: Answers) -> bool:
    """The link compares an identifier with an id. One denial shows that `system` has no ids."""
    digest = tables.key.digest_hash(f"unlike ids {system}".encode(errors="surrogatepass"))
    answer = answers.given.get(Question.MOVED_NOTES)
    if answer == SameText.OTHER_PATIENT:
        _replace_system(tables, digest, system)
    elif answer == SameText.SAME_PATIENT and answers.replaces_stored:
        tables.execute("DELETE FROM identifier_systems WHERE digest = ?", (digest,))
    # `same-patient` may answer another question of this run, so a stored denial prevails.
    if tables.writer.read_integer("SELECT 1 FROM identifier_systems WHERE digest = ?", digest):
        return False
    if answer is None:
        raise UncertainSourcesError(
            location,
            "a link names one patient by id and another by identifier; pass "
            "--moved-notes same-patient if the identifier's value is that patient's id, or "
            "--moved-notes other-patient once if the values of that system are not ids",
        )
    return True


def has_identifier_system(tables: NoteTables, digest: bytes, system: str) -> bool:
    query = "SELECT 1 FROM identifier_systems WHERE digest = ? AND system_digest = ?"
    system_digest = tables.key.digest_hash(system.encode(errors="surrogatepass"))
    return bool(tables.writer.read_integer(query, digest, system_digest))


def _replace_system(tables: NoteTables, digest: bytes, system: str) -> bool:
    """Return whether `digest` had another system."""
    row = (digest, tables.key.digest_hash(system.encode(errors="surrogatepass")))
    query = "SELECT 1 FROM identifier_systems WHERE digest = ? AND system_digest != ?"
    is_changed = bool(tables.writer.read_integer(query, *row))
    tables.execute("REPLACE INTO identifier_systems VALUES (?, ?)", row)
    return is_changed
