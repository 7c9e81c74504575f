"""The signed manifest file: a JSON envelope around the manifest and the authority's signature.

The signature covers the manifest's JSON text without insignificant whitespace, never a
re-encoding of the decoded value. A file therefore stays valid when its line endings change, and
when a later release adds fields with defaults.
"""

import codecs
from typing import Any

import msgspec
import msgspec.inspect
from blake3 import blake3
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.config.ca_chain import verify_ca_chain
from parallax_walk.config.keys import get_public_key
from parallax_walk.config.manifest import MANIFEST_FORMAT_VERSION, Manifest
from parallax_walk.config.manifest_validation import validate_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol import levels
from parallax_walk.protocol.record_format_1 import wrap_records

MAX_SIGNED_MANIFEST_BYTES = 16 * 2**20

_SIGNATURE_CONTEXT = b"parallax-walk manifest\n"
_DIGEST_SIZE = 16


class _Envelope(msgspec.Struct, frozen=True):
    format_version: int
    signature: bytes
    manifest: msgspec.Raw


class _Signer(msgspec.Struct, frozen=True):
    """The part of a manifest that is read before its signature is verified."""

    ca_certificates: tuple[bytes, ...] = ()


def sign_manifest(manifest: Manifest, ca_key: Ed25519PrivateKey) -> bytes:
    """Return the contents of `manifest.json`. An invalid manifest raises ConfigurationError."""
    validate_manifest(manifest)
    if manifest.protocol_level > (highest := levels.SUPPORTED_LEVELS.highest):
        # It would drop the fields that it does not know.
        raise ConfigurationError(
            f"this release supports protocol levels up to {highest}, so it cannot sign a manifest "
            f"of level {manifest.protocol_level}; install a later release"
        )
    body = msgspec.json.encode(msgspec.structs.replace(manifest, digest=b""))
    _decode_manifest(body)
    signature = ca_key.sign(_SIGNATURE_CONTEXT + body)
    envelope = _Envelope(manifest.format_version, signature, msgspec.Raw(body))
    return msgspec.json.format(msgspec.json.encode(envelope), indent=1) + b"\n"


def verify_manifest(signed: bytes, ca_certificate_pem: bytes) -> Manifest:
    try:
        ca_certificate = x509.load_pem_x509_certificate(ca_certificate_pem)
    except ValueError:
        raise ConfigurationError("the CA certificate is not a PEM certificate") from None
    signature, body = _decode_envelope(signed)
    try:
        successors = msgspec.json.decode(body, type=_Signer).ca_certificates
        signer = verify_ca_chain(ca_certificate, successors)[-1]
        get_public_key(signer).verify(signature, _SIGNATURE_CONTEXT + body)
    except (InvalidSignature, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise ConfigurationError(
            "the manifest's signature is invalid: the file was edited, or another CA signed it"
        ) from None
    return _decode_manifest(body)


def decode_unverified_manifest(signed: bytes) -> Manifest:
    """Decode without checking the signature, for tools that leave that check to a node."""
    return _decode_manifest(_decode_envelope(signed)[1])


def is_legacy_manifest(signed: bytes) -> bool:
    """Return whether a release before 0.5.0 signed it. `sign_manifest` writes every field."""
    fields = msgspec.json.decode(_decode_envelope(signed)[1], type=dict[str, msgspec.Raw])
    return "initial_training" not in fields


def _decode_envelope(signed: bytes) -> tuple[bytes, bytes]:
    """Return the signature and the JSON text that it covers."""
    if len(signed) > MAX_SIGNED_MANIFEST_BYTES:
        raise ConfigurationError(
            f"the manifest has {len(signed)} bytes; the limit is {MAX_SIGNED_MANIFEST_BYTES}"
        )
    try:
        envelope = msgspec.json.decode(signed.removeprefix(codecs.BOM_UTF8), type=_Envelope)
        body = msgspec.json.format(bytes(envelope.manifest), indent=-1)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"the file is not a signed manifest: {error}") from None
    if envelope.format_version != MANIFEST_FORMAT_VERSION:
        raise ConfigurationError(
            f"the manifest has format version {envelope.format_version}; "
            f"this release reads version {MANIFEST_FORMAT_VERSION}"
        )
    return envelope.signature, body


def _decode_manifest(body: bytes) -> Manifest:
    try:
        fields = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
        for name in fields.keys() & {"genesis", "recovery"}:
            value = wrap_records(msgspec.json.decode(fields[name]))
            fields[name] = msgspec.Raw(msgspec.json.encode(value))
        fields["digest"] = msgspec.Raw(msgspec.json.encode(blake3(body).digest(_DIGEST_SIZE)))
        text = msgspec.json.encode(fields)
        level = msgspec.json.decode(fields.get("protocol_level", b"1"), type=int)
        if level > levels.SUPPORTED_LEVELS.highest:
            manifest_type = msgspec.inspect.type_info(Manifest)
            text = msgspec.json.encode(
                _drop_unknown_fields(msgspec.json.decode(text), manifest_type)
            )
        return msgspec.json.decode(text, type=Manifest)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"the manifest is invalid for this release: {error}") from None


def _drop_unknown_fields(value: Any, value_type: msgspec.inspect.Type) -> Any:
    """Such fields apply only at their level, at which this release takes no part."""
    match value_type, value:
        case msgspec.inspect.StructType(fields=fields), dict():
            types = {field.encode_name: field.type for field in fields}
            known = {name: item for name, item in value.items() if name in types}
            return {name: _drop_unknown_fields(item, types[name]) for name, item in known.items()}
        case msgspec.inspect.VarTupleType(item_type=item_type), list():
            return [_drop_unknown_fields(item, item_type) for item in value]
        case msgspec.inspect.UnionType(types=alternatives), _:
            for alternative in alternatives:
                value = _drop_unknown_fields(value, alternative)
    return value
