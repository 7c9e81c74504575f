"""Whether the certificates that a site's links need are expired, revoked or replaced."""

import contextlib
import time
from collections.abc import Set
from datetime import datetime

from cryptography import x509

from parallax_walk.config.keys import (
    get_certificate_serial,
    get_common_name,
    get_public_key,
    load_certificate,
)
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.tls import Credentials
from parallax_walk.status import REKEY_FIX

RENEWAL_FIX = "ask the authority to run `parallax consortium renew`, then replace certificate_file"
NEW_KEY_FIX = (
    "install the new key, its certificate and the manifest that was last pushed, "
    "not a later one, and restart the node"
)
NEW_ROOT_FIX = "export the best adapter, and start a new consortium from it with a new authority"


class CertificateMonitor:
    def __init__(self, config: NodeConfig) -> None:
        paths = (config.certificate_file, config.ca_file)

        def load_certificates() -> list[x509.Certificate]:
            # Raises for files that the links do not load either, such as another site's.
            Credentials(config)
            return [load_certificate(path) for path in paths]

        self._certificates = ReloadedValue((*paths, config.key_file), load_certificates)

    async def reload_files(self) -> None:
        # Links keep using the old files while the new ones do not load.
        with contextlib.suppress(ConfigurationError):
            await self._certificates.reload_value()

    def get_expiry(self) -> tuple[datetime, str, str]:
        """Return the earlier expiry, the name of its certificate, and the remedy."""
        site_expiry, ca_expiry = (item.not_valid_after_utc for item in self._certificates.value)
        if ca_expiry < site_expiry:
            return ca_expiry, "the CA certificate", NEW_ROOT_FIX
        return site_expiry, "the site's certificate", RENEWAL_FIX

    def get_revocation_error(self, manifest: Manifest, revoked_serials: Set[str]) -> str | None:
        """`revoked_serials` are from neighbors, which send no manifest to a revoked site."""
        certificate = self._certificates.value[0]
        serial = get_certificate_serial(certificate)
        public_key = get_public_key(certificate).public_bytes_raw()
        is_revoked = serial in revoked_serials or manifest.is_revoked(serial, public_key)
        return f"certificate {serial} is revoked; {REKEY_FIX}" if is_revoked else None

    def get_replacement_error(self, manifest: Manifest, replaced_serials: Set[str]) -> str | None:
        """`replaced_serials` are from neighbors, which send no manifest to an older key."""
        certificate = self._certificates.value[0]
        serial = get_certificate_serial(certificate)
        public_key = get_public_key(certificate).public_bytes_raw()
        is_replaced = serial in replaced_serials or any(
            public_key in site.public_keys[:-1] and site.site_id == get_common_name(certificate)
            for site in manifest.sites
        )
        return f"this site's key was replaced; {NEW_KEY_FIX}" if is_replaced else None

    def get_error(self) -> str | None:
        expiry, name, fix = self.get_expiry()
        is_expired = time.time() > expiry.timestamp()
        return f"{name} expired on {expiry:%Y-%m-%d}; {fix}" if is_expired else None
