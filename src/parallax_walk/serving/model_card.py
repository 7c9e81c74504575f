"""An export's model card, which the exporting site signs. See journal/provenance.md."""

import hashlib
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from parallax_walk.config.ca_chain import is_issued_by, verify_ca_chain
from parallax_walk.errors import ConfigurationError, CorruptDataError
from parallax_walk.serving.wire import CARD_FILE_NAME, PROVENANCE_FILE_NAME

MAX_PROVENANCE_BYTES = 16 << 20
_SIGNATURE_CONTEXT = b"parallax-walk model card\n"


class PrivacyBound(msgspec.Struct, frozen=True):
    """`epsilon` and `delta` are None if no bound holds, or the manifest cannot show one."""

    epsilon: float | None
    delta: float | None
    statement: str


class ModelCard(msgspec.Struct, frozen=True):
    """Fields are only ever appended, with a default."""

    consortium: str
    genesis_hash: str
    manifest_serial: int
    step: int
    weights_hash: str
    # When the exporting site first knew of the version, or else the time of the export.
    date: datetime
    exported_by: str
    base_model: str
    base_model_revision: str | None
    privacy: PrivacyBound
    update_count: int
    # Optimizer steps, up to `counted_through_step`. That is `step` or a later one.
    training_steps_by_site: dict[str, int]
    counted_through_step: int
    # SHA-256 digests by file name.
    files: dict[str, str] = {}
    # `update_count` is that of this run. `training_steps_by_site` includes the earlier ones.
    run: int | None = 1
    # The `weights_hash` that an import of this export has. Release 0.6.0 wrote none.
    values_hash: str | None = None
    # Whether this is the untrained adapter of its run.
    is_base_model: bool = False
    # `training_steps_by_site` lacks up to this many updates, of which only the weights survived.
    uncounted_update_count: int = 0


class SiteCredentials(NamedTuple):
    key: Ed25519PrivateKey
    certificate: x509.Certificate
    # The CA's successors, as in the manifest.
    ca_certificates: tuple[bytes, ...] = ()


class _Envelope(msgspec.Struct, frozen=True):
    # The signature covers this text without insignificant whitespace.
    card: msgspec.Raw
    signature: bytes
    certificate: str
    ca_certificates: tuple[bytes, ...] = ()


def write_model_card(directory: Path, card: ModelCard, credentials: SiteCredentials) -> None:
    """Add the card to an exported `directory`, and sign all files in it."""
    (directory / CARD_FILE_NAME).write_bytes(render_card(card).encode())
    files = {path.name: _hash_file(path) for path in sorted(directory.iterdir())}
    body = msgspec.json.encode(msgspec.structs.replace(card, files=files))
    certificate = credentials.certificate.public_bytes(Encoding.PEM).decode()
    signature = credentials.key.sign(_SIGNATURE_CONTEXT + body)
    fields = msgspec.Raw(body), signature, certificate, credentials.ca_certificates
    envelope = msgspec.json.encode(_Envelope(*fields))
    (directory / PROVENANCE_FILE_NAME).write_bytes(msgspec.json.format(envelope) + b"\n")


def read_unverified_card(directory: Path) -> ModelCard | None:
    """Return the card of an export, or None if `directory` has none."""
    path = directory / PROVENANCE_FILE_NAME
    return _read_envelope(path)[2] if _is_provenance_file(path) else None


def render_signed_card(directory: Path) -> bytes | None:
    """Return the README.md that the signature in `directory` covers, if it can be reproduced."""
    if (card := read_unverified_card(directory)) is None:
        return None
    text = render_card(card).encode()
    return text if hashlib.sha256(text).hexdigest() == card.files.get(CARD_FILE_NAME) else None


def _is_provenance_file(path: Path) -> bool:
    return path.is_file() and path.stat().st_size <= MAX_PROVENANCE_BYTES


def _read_envelope(path: Path) -> tuple[_Envelope, bytes, ModelCard]:
    """Return the envelope, the signed text of its card, and that card."""
    try:
        envelope = msgspec.json.decode(path.read_text("utf-8-sig"), type=_Envelope)
        body = msgspec.json.format(bytes(envelope.card), indent=-1)
        return envelope, body, msgspec.json.decode(body, type=ModelCard)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise CorruptDataError(f"{path} is damaged: {error}") from None


def verify_export(directory: Path, ca_path: Path) -> ModelCard:
    """Return the card if a site of the CA signed it and its files are unchanged."""
    path = directory / PROVENANCE_FILE_NAME
    if not _is_provenance_file(path):
        raise ConfigurationError(f"{directory} is not an export with a {PROVENANCE_FILE_NAME}")
    try:
        ca_certificate = x509.load_pem_x509_certificate(ca_path.read_bytes())
    except ValueError:
        raise ConfigurationError(f"{ca_path} is not a PEM certificate") from None
    envelope, body, card = _read_envelope(path)
    try:
        certificate = x509.load_pem_x509_certificate(envelope.certificate.encode())
    except (ValueError, x509.InvalidVersion) as error:
        raise CorruptDataError(f"{path} is damaged: {error}") from None
    ca_chain = []
    with suppress(ConfigurationError):
        ca_chain = verify_ca_chain(ca_certificate, envelope.ca_certificates)
    if not is_issued_by(certificate, ca_chain):
        raise CorruptDataError(f"{path} is not from a site of the consortium of {ca_path}")
    key, names = certificate.public_key(), [item.value for item in certificate.subject]
    try:
        if not isinstance(key, Ed25519PublicKey) or card.exported_by not in names:
            raise InvalidSignature
        key.verify(envelope.signature, _SIGNATURE_CONTEXT + body)
    except InvalidSignature:
        raise CorruptDataError(f"{path} was changed after a site signed it") from None
    actual_paths = {item.name: item for item in directory.iterdir() if item.is_file()}
    for name, digest in card.files.items():
        if name not in actual_paths or _hash_file(actual_paths[name]) != digest:
            raise CorruptDataError(
                f"{directory / name} is missing, or was changed after the export"
            )
    return card


def list_facts(card: ModelCard) -> list[tuple[str, str]]:
    site_count = sum(map(bool, card.training_steps_by_site.values()))
    updates = f"{card.update_count:,}, from at most {site_count:,} sites"
    if count := card.uncounted_update_count:
        updates = f"{card.update_count:,}; the sites of up to {count:,} of them are unknown"
    return [
        ("Consortium", f"{card.consortium}, genesis {card.genesis_hash}"),
        ("Run", str(card.run)),
        ("Step", str(card.step)),
        ("Weights hash", card.weights_hash),
        ("Date", f"{card.date:%Y-%m-%d %H:%M} UTC or earlier"),
        ("Base model", " at ".join(filter(None, [card.base_model, card.base_model_revision]))),
        ("Updates", updates),
        ("Privacy", card.privacy.statement),
        ("Exported by", f"{card.exported_by}, under manifest {card.manifest_serial}"),
    ]


def render_card(card: ModelCard) -> str:
    """Return Markdown with the front matter that model hubs read."""
    bound = "These include the steps of earlier runs, and those that a rollback discarded."
    if card.uncounted_update_count:
        bound += (
            f" They are counted through step {card.counted_through_step}, and are incomplete: a "
            f"recovery kept up to {card.uncounted_update_count:,} updates whose records were lost."
        )
    elif card.counted_through_step > card.step:
        bound += f" They are upper bounds, counted through step {card.counted_through_step}."
    base_model = msgspec.json.encode(card.base_model).decode()
    lines = [
        f"---\nbase_model: {base_model}\nlibrary_name: peft\n---\n",
        f"# LoRA adapter of {card.consortium}, step {card.step}\n",
        *(f"- **{name}:** {value}" for name, value in list_facts(card)),
        "\nCheck these files with `parallax verify DIRECTORY --ca ca.crt`.\n",
        f"## Training steps by site\n\n{bound}\n\n| Site | Optimizer steps |\n|---|---|",
        *(f"| {site} | {count} |" for site, count in card.training_steps_by_site.items()),
    ]
    return "\n".join(lines) + "\n"


def _hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
