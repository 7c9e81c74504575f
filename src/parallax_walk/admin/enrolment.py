"""The site's half of enrolment: its key, state directory and signing request."""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.admin.certificates import create_signing_request, encode_private_key
from parallax_walk.admin.files import write_file
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.manifest_validation import validate_site_id
from parallax_walk.storage.state_directory import ensure_store_id


def create_site_request(
    site_id: str, key_file: Path, state_directory: Path, request_file: Path
) -> None:
    """Write `request_file`. An existing key and an existing state directory are kept."""
    validate_site_id(site_id)
    if not key_file.exists():
        pem = encode_private_key(Ed25519PrivateKey.generate())
        write_file(key_file, pem, mode=0o600, overwrite=False)
    store_id = ensure_store_id(state_directory)
    write_file(request_file, create_signing_request(site_id, store_id, load_private_key(key_file)))
