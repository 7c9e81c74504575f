"""The authority directory: the CA key and everything that it has signed.

ca.crt                           the root, never replaced
ca.key                           the key of the root, or of its newest successor
manifests/SERIAL.json            every signed manifest, each written once
manifest.json                    a copy of the newest one, to hand to sites
issued/SITE_ID/SERIAL.crt        every issued certificate
certificates/SITE_ID.crt         a copy of the site's newest one, to hand to the site
"""

from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from parallax_walk.admin import DEFAULT_VALIDITY_DAYS, certificates
from parallax_walk.admin.changes import list_unweakened_site_ids
from parallax_walk.config.ca_chain import verify_ca_chain
from parallax_walk.config.keys import (
    encode_certificate,
    get_certificate_serial,
    get_public_key,
    load_certificate,
    load_private_key,
)
from parallax_walk.config.manifest import Manifest, Site
from parallax_walk.config.manifest_certificates import has_other_ca, merge_certificates
from parallax_walk.config.manifest_lineage import check_successor, is_descendant
from parallax_walk.config.signed_manifest import sign_manifest, verify_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.files import write_file

_ARCHIVE_IDENTITY_NAME = "archive-identity"
# Becomes `ca.key` once a stored manifest names it.
_NEXT_KEY_NAME = "ca.key.next"


class Authority:
    """Only the methods that sign read `ca.key`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.ca_file = directory / "ca.crt"
        self.manifest_file = directory / "manifest.json"
        if not self.ca_file.exists():
            raise ConfigurationError(
                f"{directory} is not an authority directory: it has no ca.crt; "
                "pass --authority, or run `parallax consortium init`"
            )
        self.ca_certificate = load_certificate(self.ca_file)

    @classmethod
    def create(cls, directory: Path) -> "Authority":
        """Create the root in `directory`, or open the root that is already there."""
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        key_file, ca_file = directory / "ca.key", directory / "ca.crt"
        if not ca_file.exists():
            if not key_file.exists():
                pem = certificates.encode_private_key(Ed25519PrivateKey.generate())
                write_file(key_file, pem, mode=0o600, overwrite=False)
            certificate = certificates.create_ca_certificate(load_private_key(key_file))
            write_file(ca_file, encode_certificate(certificate), overwrite=False)
        return cls(directory)

    @property
    def ca_key(self) -> Ed25519PrivateKey:
        return self._load_signer(self._read_successors())[0]

    def rotate_key(self, manifest: Manifest) -> Manifest:
        """Return an unsigned copy of `manifest` that names a new CA key."""
        self._complete_rotation()
        key, certificate = self._load_signer(manifest.ca_certificates)
        path = self.directory / _NEXT_KEY_NAME
        # An interrupted rotation has left its key, which nothing names.
        if not path.exists():
            pem = certificates.encode_private_key(Ed25519PrivateKey.generate())
            write_file(path, pem, mode=0o600, overwrite=False)
        public_key = load_private_key(path).public_key()
        successor = certificates.create_successor_certificate(public_key, key, certificate)
        successors = (*manifest.ca_certificates, successor.public_bytes(Encoding.DER))
        return msgspec.structs.replace(manifest, ca_certificates=successors)

    def renew_certificates(
        self, manifest: Manifest, sites: Sequence[Site], validity: timedelta
    ) -> Manifest:
        """Return an unsigned copy of `manifest` with a new certificate for each of `sites`."""
        signer, encodings = self._load_signer(manifest.ca_certificates), []
        for site in sites:
            key = Ed25519PublicKey.from_public_bytes(site.public_keys[-1])
            certificate = certificates.create_site_certificate(site.site_id, key, *signer, validity)
            encodings.append(certificate.public_bytes(Encoding.DER))
        keys = [site.public_keys[-1] for site in sites]
        kept = tuple(x for x in manifest.certificates if not any(key in x for key in keys))
        manifest = msgspec.structs.replace(manifest, certificates=kept)
        return msgspec.structs.replace(
            manifest, certificates=merge_certificates(manifest, encodings)
        )

    def read_signed_manifest(self) -> bytes:
        """Return the newest signed manifest."""
        paths = self._list_manifest_files()
        if not paths:
            raise ConfigurationError(
                f"{self.directory} has no manifest; run `parallax consortium init`"
            )
        complete_signature(self.directory)
        return paths[-1].read_bytes()

    def load_manifest(self) -> Manifest:
        return self.verify_manifest(self.read_signed_manifest())

    def load_earlier_manifest(self, max_serial: int) -> Manifest:
        """Return the newest archived manifest up to `max_serial`, or else the oldest one."""
        paths = self._list_manifest_files()
        earlier = [path for path in paths if int(path.stem) <= max_serial]
        return self.verify_manifest((earlier or paths[:1])[-1].read_bytes())

    def find_ancestor(self, manifest: Manifest) -> Manifest | None:
        """Return the newest manifest of this directory from which `manifest` descends."""
        paths = reversed(self._list_manifest_files())
        archived = (self.verify_manifest(path.read_bytes()) for path in paths)
        return next((item for item in archived if is_descendant(manifest, item)), None)

    def verify_manifest(self, signed: bytes) -> Manifest:
        return verify_manifest(signed, encode_certificate(self.ca_certificate))

    def check_genesis_unsigned(self) -> None:
        if self._list_manifest_files() or self.manifest_file.exists():
            raise ConfigurationError(
                f"{self.directory} already has a manifest; genesis is signed only once"
            )

    def sign_genesis(self, manifest: Manifest) -> None:
        self.check_genesis_unsigned()
        self._store_manifest(manifest.serial, sign_manifest(manifest, self.ca_key))

    def sign_successor(
        self,
        changed: Manifest,
        conflicting: Sequence[Manifest] = (),
        discarded: Sequence[Manifest] = (),
    ) -> Manifest:
        """Sign `changed`, an edited copy of the newest manifest, with the next serial.

        The result also replaces `conflicting`, which other copies of the authority signed.
        It ends the conflicts with `discarded`, although a node that has one of them may refuse it.
        """
        newest = self.load_manifest()
        parents = [changed, *conflicting, *discarded]
        if not newest.ancestors:
            archived = [path.read_bytes() for path in self._list_manifest_files()]
            parents += map(self.verify_manifest, archived)
        ancestors = {item for parent in parents for item in (*parent.ancestors, parent.identifier)}
        serial = max(parent.serial for parent in (changed, *conflicting, *discarded)) + 1
        first = self.verify_manifest(self._list_manifest_files()[0].read_bytes())
        site_ids = list_unweakened_site_ids([newest, *conflicting, *discarded], changed)
        if self._may_lack_manifests():
            # A lost manifest may have weakened the privacy of every site that existed by then.
            earlier_ids = {site.site_id for site in newest.sites}
            site_ids = tuple(item for item in site_ids if item not in earlier_ids)
        successor = msgspec.structs.replace(
            changed,
            initial_training=changed.initial_training or first.training,
            serial=serial,
            ancestors=tuple(sorted(ancestors)),
            unweakened_site_ids=site_ids,
        )
        if changed.identifier not in [item.identifier for item in (newest, *conflicting)]:
            raise ConfigurationError(
                f"serial {newest.serial} was signed during this change; run the command again"
            )
        for parent in (newest, *conflicting):
            if has_other_ca(parent, newest):
                parent = msgspec.structs.replace(parent, ca_certificates=())
            check_successor(parent, successor)
        key, _ = self._load_signer(successor.ca_certificates)
        self._store_manifest(serial, sign_manifest(successor, key))
        self._complete_rotation()
        return self.load_manifest()

    def create_certificate(
        self,
        site_id: str,
        public_key: Ed25519PublicKey,
        validity: timedelta = timedelta(days=DEFAULT_VALIDITY_DAYS),
    ) -> Path:
        """Issue and archive a certificate, and return the file to hand to the site."""
        signer = self._load_signer(self._read_successors())
        certificate = certificates.create_site_certificate(site_id, public_key, *signer, validity)
        return self.store_certificate(site_id, certificate)

    def store_certificate(self, site_id: str, certificate: x509.Certificate) -> Path:
        pem = encode_certificate(certificate)
        archive_directory = self.directory / "issued" / site_id
        write_file(archive_directory / f"{get_certificate_serial(certificate)}.crt", pem)
        write_file(self.get_certificate_file(site_id), pem)
        return self.get_certificate_file(site_id)

    def get_certificate_file(self, site_id: str) -> Path:
        return self.directory / "certificates" / f"{site_id}.crt"

    def list_certificates(self, site_id: str) -> list[x509.Certificate]:
        """Return every certificate issued to `site_id`."""
        paths = sorted((self.directory / "issued" / site_id).glob("*.crt"))
        return [load_certificate(path) for path in paths]

    def is_key_revoked(self, manifest: Manifest, site: Site) -> bool:
        """Return whether `manifest` revokes the newest key of `site`, or all its certificates."""
        if site.public_keys[-1] in manifest.revoked_public_keys:
            return True
        serials = {
            get_certificate_serial(certificate)
            for certificate in self.list_certificates(site.site_id)
            if get_public_key(certificate).public_bytes_raw() == site.public_keys[-1]
        }
        return bool(serials) and serials.issubset(manifest.revoked_certificate_serials)

    def _read_successors(self) -> tuple[bytes, ...]:
        return self.load_manifest().ca_certificates if self._list_manifest_files() else ()

    def _load_signer(
        self, successors: Sequence[bytes]
    ) -> tuple[Ed25519PrivateKey, x509.Certificate]:
        certificate = verify_ca_chain(self.ca_certificate, successors)[-1]
        next_path = self.directory / _NEXT_KEY_NAME
        for path in (self.directory / "ca.key", *[next_path] * next_path.exists()):
            if (key := load_private_key(path)).public_key() == get_public_key(certificate):
                return key, certificate
        name = "the CA after `rotate-ca`; use the copy that ran it" if successors else "ca.crt"
        raise ConfigurationError(f"ca.key in {self.directory} is not the key of {name}")

    def _complete_rotation(self) -> None:
        """Replace `ca.key` if the newest manifest names the next key."""
        path = self.directory / _NEXT_KEY_NAME
        if path.exists() and load_private_key(path).public_key() == self.ca_key.public_key():
            write_file(self.directory / "ca.key", path.read_bytes(), mode=0o600)
            path.unlink()

    def _list_manifest_files(self) -> list[Path]:
        return _list_archived_manifests(self.directory)

    def _store_manifest(self, serial: int, signed: bytes) -> None:
        # The exclusive write prevents two commands from signing different manifests as `serial`.
        write_file(self.directory / "manifests" / f"{serial:08d}.json", signed, overwrite=False)
        write_file(self.manifest_file, signed)
        write_file(self.directory / _ARCHIVE_IDENTITY_NAME, self._read_archive_identity())

    def _may_lack_manifests(self) -> bool:
        """Return False only if the archive was not copied or restored since the last signature."""
        path = self.directory / _ARCHIVE_IDENTITY_NAME
        return not path.exists() or path.read_bytes() != self._read_archive_identity()

    def _read_archive_identity(self) -> bytes:
        status = (self.directory / "manifests").stat()
        return b"%d %d\n" % (status.st_ino, status.st_ctime_ns)


def complete_signature(directory: Path) -> None:
    """Update manifest.json if `directory` is an authority whose last signature was interrupted."""
    paths, copy_path = _list_archived_manifests(directory), directory / "manifest.json"
    if not paths:
        return
    copy, newest = copy_path.read_bytes() if copy_path.exists() else None, paths[-1].read_bytes()
    if copy != newest and (copy is None or any(copy == path.read_bytes() for path in paths)):
        write_file(copy_path, newest)


def _list_archived_manifests(directory: Path) -> list[Path]:
    """Return the files oldest first."""
    return sorted((directory / "manifests").glob("[0-9]" * 8 + ".json"))
