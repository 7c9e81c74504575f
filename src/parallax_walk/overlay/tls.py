"""Mutual TLS 1.3 under the consortium CA, and the manifest's checks on a peer's certificate."""

import ssl
from collections.abc import Iterator
from typing import NamedTuple

from cryptography import x509

from parallax_walk.config.ca_chain import verify_ca_chain
from parallax_walk.config.keys import (
    encode_certificate,
    get_certificate_serial,
    get_common_name,
    get_public_key,
    load_certificate,
)
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_certificates import find_certificate, load_site_chain
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.syscalls import create_memory_file

_MAX_RECORD_SIZE = 16384


class LinkRefusedError(ParallaxError):
    """One end of a connection did not admit the other."""


class PeerRevokedError(LinkRefusedError):
    """The peer's certificate, which has `serial`, is revoked in this end's manifest."""

    def __init__(self, serial: str, site_id: str) -> None:
        super().__init__(f"certificate {serial} of {site_id} is revoked")
        self.serial = serial


class PeerKeyReplacedError(LinkRefusedError):
    """The peer's certificate, which has `serial`, holds an older key in this end's manifest."""

    def __init__(self, message: str, serial: str) -> None:
        super().__init__(message)
        self.serial = serial


class RefusedByPeerError(LinkRefusedError):
    """The serials are those of the peer's `Refusal`, and name this end's certificate."""

    def __init__(
        self, cause: str, revoked_serial: str | None = None, replaced_serial: str | None = None
    ) -> None:
        super().__init__(f"refused by the peer: {cause}")
        self.revoked_serial = revoked_serial
        self.replaced_serial = replaced_serial


class PeerIdentity(NamedTuple):
    site_id: str
    public_key: bytes
    serial: str
    expires_at: float


def parse_identity(certificate_der: bytes) -> PeerIdentity:
    certificate = x509.load_der_x509_certificate(certificate_der)
    return PeerIdentity(
        get_common_name(certificate),
        get_public_key(certificate).public_bytes_raw(),
        get_certificate_serial(certificate),
        certificate.not_valid_after_utc.timestamp(),
    )


def extend_identity(identity: PeerIdentity, manifest: Manifest) -> PeerIdentity:
    """A link outlasts the certificate of its handshake if `manifest` has renewed that."""
    renewed = find_certificate(manifest, identity.public_key)
    expires_at = renewed.not_valid_after_utc.timestamp() if renewed else identity.expires_at
    return identity._replace(expires_at=max(expires_at, identity.expires_at))


def authorize_peer(identity: PeerIdentity, manifest: Manifest, neighbors: dict[str, int]) -> int:
    """Return the peer's site index. `neighbors` maps the admissible site ids to their indexes."""
    if manifest.is_revoked(identity.serial, identity.public_key):
        raise PeerRevokedError(identity.serial, identity.site_id)
    peer = neighbors.get(identity.site_id)
    if peer is None:
        raise LinkRefusedError(
            f"site {identity.site_id} is not a neighbor in manifest {manifest.serial}"
        )
    if (identity.public_key,) != manifest.sites[peer].public_keys[-1:]:
        message = (
            f"certificate {identity.serial} does not hold the newest key of {identity.site_id} "
            f"in manifest {manifest.serial}"
        )
        if identity.public_key in manifest.sites[peer].public_keys:
            raise PeerKeyReplacedError(message, identity.serial)
        raise LinkRefusedError(message)
    return peer


class TlsSession:
    """TLS over memory buffers.

    Unlike asyncio's TLS transport it adds no write queue in which priority is lost, and it
    exposes ciphertext sizes for pacing and handshake errors for the log.
    """

    def __init__(self, context: ssl.SSLContext, server_side: bool) -> None:
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=server_side)
        self.feed_ciphertext = self._incoming.write
        self.drain_ciphertext = self._outgoing.read

    def advance_handshake(self) -> PeerIdentity | None:
        """Return the peer's identity once the handshake is complete, else None."""
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return None
        return parse_identity(self._tls.getpeercert(binary_form=True) or b"")

    def encrypt_bytes(self, plaintext: bytes) -> bytes:
        self._tls.write(plaintext)
        return self._outgoing.read()

    def decrypt_records(self) -> Iterator[bytes]:
        while self._incoming.pending:
            try:
                plaintext = self._tls.read(_MAX_RECORD_SIZE)
            except ssl.SSLWantReadError:
                return
            if not plaintext:
                raise ssl.SSLZeroReturnError("peer closed the TLS session")
            yield plaintext


class _LoadedCredentials(NamedTuple):
    # By whether this end is the server.
    contexts: dict[bool, ssl.SSLContext]
    certificate: x509.Certificate
    # The root first, and the current CA last.
    ca_chain: list[x509.Certificate]


class Credentials:
    """The site's TLS contexts, from its key, certificate and CA files, and from the manifest."""

    def __init__(self, config: NodeConfig, manifest: Manifest | None = None) -> None:
        self._paths = (config.certificate_file, config.key_file, config.ca_file)
        self._manifest = manifest
        self._loaded = ReloadedValue(self._paths, self._load_credentials)

    @property
    def certificate(self) -> x509.Certificate:
        return self._loaded.value.certificate

    @property
    def ca_chain(self) -> list[x509.Certificate]:
        return self._loaded.value.ca_chain

    def set_manifest(self, manifest: Manifest) -> None:
        """It takes effect in the next `reload_files`."""
        if manifest is not self._manifest:
            self._manifest = manifest
            self._loaded.invalidate_value()

    async def reload_files(self) -> None:
        """Load the files if they changed. On ConfigurationError the old contexts stay in use."""
        await self._loaded.reload_value()

    def create_session(self, server_side: bool) -> TlsSession:
        return TlsSession(self._loaded.value.contexts[server_side], server_side)

    def _load_credentials(self) -> _LoadedCredentials:
        (certificate_file, _, ca_file), manifest = self._paths, self._manifest
        try:
            chain = load_site_chain(certificate_file, manifest)
            ca_chain = verify_ca_chain(load_certificate(ca_file), chain.ca_certificates)
            # `ssl` loads a chain only from a file, and the site's directory may be read-only.
            with open(create_memory_file("certificates"), "wb", buffering=0) as file:
                file.write(chain.encode_pem())
                path = f"/proc/self/fd/{file.fileno()}"
                contexts = {x: self._create_context(x, path, ca_chain) for x in (False, True)}
        except (OSError, ConfigurationError) as error:
            raise ConfigurationError(
                "cannot load certificate_file {}, key_file {} and ca_file {}: {}".format(
                    *self._paths, error
                )
            ) from error
        return _LoadedCredentials(contexts, chain.certificate, ca_chain)

    def _create_context(
        self, server_side: bool, chain_file: str, ca_chain: list[x509.Certificate]
    ) -> ssl.SSLContext:
        context = ssl.SSLContext(
            ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT
        )
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # A site is identified by its key in the manifest, never by the address that was dialed.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        # A successor of the CA stays trusted after the root has expired.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        if server_side:
            context.num_tickets = 0
        context.load_verify_locations(cadata=b"".join(map(encode_certificate, ca_chain)).decode())
        context.load_cert_chain(chain_file, self._paths[1], password="")
        return context
