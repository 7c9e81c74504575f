"""Detects note identifiers that a prefix makes equal, such as R17, and 17 under the prefix R."""

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.retractions import Retractions

# This precedes the digest of an identifier in the table `retractions`. Instead of a version, the
# row has the identifier's `--note-id-prefix`.
_ROW_TAG = b"prefix"


def register_prefix(
    retractions: Retractions, record: NoteRecord, id_digest: bytes, is_confirmed: bool
) -> None:
    """Raise UncertainSourcesError if an import had `record.note_id` under another prefix.

    `is_confirmed` is this run's `--allow-prefix-change`.
    """
    # No identifier with a prefix has only digits.
    if record.note_id is None or record.note_id.isdigit():
        return
    digest, prefix = _ROW_TAG + id_digest, _encode_prefix(record)
    stored_prefixes = retractions.read_versions(digest)
    if stored_prefixes == [prefix]:
        return
    if stored_prefixes and not is_confirmed:
        raise UncertainSourcesError(
            record.format_location(),
            "an export with another --note-id-prefix had the same identifier, prefix included; "
            "pass --allow-prefix-change if it is one note. Otherwise choose a prefix that starts "
            "no other identifier, such as 'lab:', and a new --output if this system has stored "
            "notes",
        )
    retractions.write_version(digest, prefix)


def has_other_prefix(retractions: Retractions, record: NoteRecord, id_digest: bytes) -> bool:
    """Whether `record` has a prefix, and an import had its identifier under another one."""
    prefix = _encode_prefix(record)
    stored_prefixes = retractions.read_versions(_ROW_TAG + id_digest)
    return bool(prefix) and stored_prefixes not in ([], [prefix])


def _encode_prefix(record: NoteRecord) -> bytes:
    return getattr(record.note_id, "prefix", "").encode(errors="surrogatepass")
