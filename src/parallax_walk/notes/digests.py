"""The values that stand for identifiers and texts in a store, and the split of a new unit.

A hash is the same at every site. A digest depends on the key of one store.
"""

from collections.abc import Iterable
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from parallax_walk.errors import StorageError
from parallax_walk.notes.identifiers import normalize_identifier

KEY_FILE_NAME = "digest.key"
KEY_BYTES = 32
DIGEST_BYTES = 16
PATIENT_ID_KIND, NOTE_ID_KIND = b"patient ", b"note "
DEFAULT_HELD_OUT_FRACTION = 0.1
# The split's keys are constants, so every import of a unit gives the same split, in any directory
# and after any loss of files. Differential privacy needs a stable split, not a secret one.
_TEXT_SPLIT_KEY = b"parallax-walk split of note text"
_PATIENT_SPLIT_KEY = b"parallax-walk split of a patient"


def hash_text(text: bytes) -> bytes:
    return blake3(text, key=_TEXT_SPLIT_KEY).digest()


def hash_folded_patient_id(patient_id: str) -> bytes:
    """Selects the split. Format version 2 also identified patients by it, ignoring case."""
    return blake3(normalize_identifier(patient_id, True), key=_PATIENT_SPLIT_KEY).digest()


def is_hash_held_out(unit_hash: bytes, held_out_fraction: float) -> bool:
    return int.from_bytes(unit_hash[:4]) < held_out_fraction * 2**32


class DigestKey:
    """Kept in a file of its own, so that the database alone does not allow guessing identifiers.

    The digest of an identifier is its encrypted hash, which the key converts back for another
    store. Equal hashes must give equal digests, hence ECB.
    """

    def __init__(self, key: bytes) -> None:
        self.key = key
        self.fingerprint = self.digest_hash(b"fingerprint")
        # The `text_digest` of a retraction that quotes no text.
        self.empty_text = self.digest_hash(hash_text(b""))
        cipher = Cipher(algorithms.AES(blake3(b"cipher", key=key).digest()), modes.ECB())
        self.encrypt_hashes = cipher.encryptor().update
        self.decrypt_hashes = cipher.decryptor().update

    def digest_patient_id(self, patient_id: str) -> bytes:
        return self.encrypt_hashes(_hash_identifier(PATIENT_ID_KIND, patient_id))

    def digest_note_id(self, note_id: str) -> bytes:
        return self.encrypt_hashes(_hash_identifier(NOTE_ID_KIND, note_id))

    def digest_hash(self, value: bytes) -> bytes:
        return blake3(value, key=self.key).digest(DIGEST_BYTES)

    def digest_identifiers(self, kind: bytes, identifiers: Iterable[str]) -> bytes:
        """Return the concatenated digests. `kind` is PATIENT_ID_KIND or NOTE_ID_KIND."""
        return self.encrypt_hashes(b"".join(_hash_identifier(kind, item) for item in identifiers))


def _hash_identifier(kind: bytes, identifier: str) -> bytes:
    return blake3(kind + normalize_identifier(identifier)).digest(DIGEST_BYTES)


def load_digest_key(directory: Path, fingerprint: bytes) -> DigestKey:
    path = directory / KEY_FILE_NAME
    key = path.read_bytes() if path.is_file() else b""
    if len(key) != KEY_BYTES or DigestKey(key).fingerprint != fingerprint:
        raise StorageError(
            f"{path} is missing or belongs to another notes directory; restore it from a backup, "
            "or prepare a new directory with --no-previous"
        )
    return DigestKey(key)
