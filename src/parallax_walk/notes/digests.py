"""The keyed digests that stand for identifiers in a store, and the split of a new unit."""

import os
import re
import unicodedata
from pathlib import Path

import msgspec
from blake3 import blake3

from parallax_walk.errors import StorageError

KEY_FILE_NAME = "digest.key"
KEY_BYTES = 32
DIGEST_BYTES = 16
DEFAULT_HELD_OUT_FRACTION = 0.1
# The split's keys are constants, so every import of a unit gives the same split, in any directory
# and after any loss of files. Differential privacy needs a stable split, not a secret one.
_TEXT_SPLIT_KEY = b"parallax-walk split of note text"
_PATIENT_SPLIT_KEY = b"parallax-walk split of a patient"

_FHIR_PATIENT_REFERENCE = re.compile(r"(?:.*/)?patient/([^/]+)(?:/_history/.*)?|urn:uuid:(.+)")
_INTEGER = re.compile(r"0*(\d+)(?:\.0)?")


class NoteRecord(msgspec.Struct, gc=False):
    """An encoded note with its identifiers, as the source names them."""

    text: bytes
    patient_id: str | None = None
    note_id: str | None = None


class NoteDigests(msgspec.Struct, gc=False):
    """For a note without a patient, `unit` equals `text`."""

    unit: bytes
    text: bytes
    note_id: bytes | None
    is_held_out: bool


def normalize_identifier(identifier: str) -> bytes:
    """Remove what differs between exports: case, padding, leading zeros and a FHIR prefix."""
    identifier = unicodedata.normalize("NFKC", identifier).strip().casefold()
    if match := _FHIR_PATIENT_REFERENCE.fullmatch(identifier):
        identifier = match[1] or match[2]
    if match := _INTEGER.fullmatch(identifier):
        identifier = match[1]
    return identifier.encode(errors="surrogatepass")


def _hash_patient_id(patient_id: str) -> bytes:
    return blake3(normalize_identifier(patient_id), key=_PATIENT_SPLIT_KEY).digest()


class DigestKey:
    """Kept in a file of its own, so that the database alone does not allow guessing identifiers."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self.fingerprint = self._compute_digest(b"fingerprint")

    def digest_patient_id(self, patient_id: str) -> bytes:
        return self._compute_digest(_hash_patient_id(patient_id))

    def digest_note_id(self, note_id: str) -> bytes:
        return self._compute_digest(b"note " + normalize_identifier(note_id))

    def digest_record(self, record: NoteRecord, held_out_fraction: float = 0.0) -> NoteDigests:
        patient_id, note_id = record.patient_id, record.note_id
        unit_hash = blake3(record.text, key=_TEXT_SPLIT_KEY).digest()
        unit_digest = text_digest = self._compute_digest(unit_hash)
        if patient_id is not None:
            unit_hash = _hash_patient_id(patient_id)
            unit_digest = self._compute_digest(unit_hash)
        id_digest = None if note_id is None else self.digest_note_id(note_id)
        is_held_out = int.from_bytes(unit_hash[:4]) < held_out_fraction * 2**32
        return NoteDigests(unit_digest, text_digest, id_digest, is_held_out)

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
