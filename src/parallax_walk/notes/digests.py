"""The keyed digests that stand for identifiers in a store, and the split of a new unit."""

import os
import re
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from parallax_walk.errors import StorageError

KEY_FILE_NAME = "digest.key"
KEY_BYTES = 32
DIGEST_BYTES = 16
DEFAULT_HELD_OUT_FRACTION = 0.1
# The split's key is a constant, so every import of a unit gives the same split, in any directory
# and after any loss of files. Differential privacy needs a stable split, not a secret one.
_SPLIT_KEY = b"parallax-walk held-out split v2."

_FHIR_PATIENT_REFERENCE = re.compile(r"(?:.*/)?patient/([^/]+)(?:/_history/.*)?|urn:uuid:(.+)")
_INTEGER = re.compile(r"0*(\d+)(?:\.0)?")


class NoteRecord(NamedTuple):
    """An encoded note with its identifiers, as the source names them."""

    text: bytes
    patient_id: str | None = None
    note_id: str | None = None


class NoteDigests(NamedTuple):
    """For a note without a patient, `unit` equals `text`."""

    unit: bytes
    text: bytes
    note_id: bytes | None
    is_held_out: bool


def normalize_identifier(identifier: str) -> bytes:
    """Remove what differs between exports: case, padding, leading zeros and a FHIR prefix."""
    identifier = identifier.strip().casefold()
    if match := _FHIR_PATIENT_REFERENCE.fullmatch(identifier):
        identifier = match[1] or match[2]
    if match := _INTEGER.fullmatch(identifier):
        identifier = match[1]
    return identifier.encode(errors="surrogatepass")


class DigestKey:
    """Kept in a file of its own, so that the database alone does not allow guessing identifiers."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self.fingerprint = self._compute_digest(b"fingerprint")

    def digest_patient_id(self, patient_id: str) -> bytes:
        return self._compute_digest(b"patient " + normalize_identifier(patient_id))

    def digest_note_id(self, note_id: str) -> bytes:
        return self._compute_digest(b"note " + normalize_identifier(note_id))

    def digest_record(self, record: NoteRecord, held_out_fraction: float = 0.0) -> NoteDigests:
        unit_name = b"text " + blake3(record.text).digest()
        unit_digest = text_digest = self._compute_digest(unit_name)
        if record.patient_id is not None:
            unit_name = b"patient " + normalize_identifier(record.patient_id)
            unit_digest = self._compute_digest(unit_name)
        id_digest = None if record.note_id is None else self.digest_note_id(record.note_id)
        draw = int.from_bytes(blake3(unit_name, key=_SPLIT_KEY).digest(4))
        return NoteDigests(unit_digest, text_digest, id_digest, draw < held_out_fraction * 2**32)

    def write_file(self, directory: Path) -> None:
        with open(directory / KEY_FILE_NAME, "wb", opener=open_private_file) as file:
            file.write(self._key)
            file.flush()
            os.fsync(file.fileno())
        directory_descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(directory_descriptor)
        finally:
            os.close(directory_descriptor)

    def _compute_digest(self, name: bytes) -> bytes:
        return blake3(name, key=self._key).digest(DIGEST_BYTES)


def load_digest_key(directory: Path, fingerprint: bytes) -> DigestKey:
    path = directory / KEY_FILE_NAME
    key = path.read_bytes() if path.is_file() else b""
    if len(key) != KEY_BYTES or DigestKey(key).fingerprint != fingerprint:
        raise StorageError(
            f"{path} is missing or belongs to another notes directory; restore it from a backup, "
            "or prepare a new directory with --no-previous and repeat each `data remove`"
        )
    return DigestKey(key)


def open_private_file(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)
