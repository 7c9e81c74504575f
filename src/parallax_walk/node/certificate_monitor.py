"""Whether the certificates that a site's links need are expired, revoked or replaced."""

import contextlib
import logging
import time
from collections.abc import Set
from datetime import datetime
from pathlib import Path

from parallax_walk.config.keys import (
    get_certificate_serial,
    get_common_name,
    get_public_key,
)
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_certificates import load_site_chain
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.tls import Credentials
from parallax_walk.status import REKEY_FIX
from parallax_walk.storage.files import write_file

RENEWAL_FIX = "ask the authority to run `parallax consortium renew`, and to push the manifest"
NEW_KEY_FIX = (
    "install the new key, its certificate and the manifest that was last pushed, "
    "not a later one, and restart the node"
)
ROTATION_FIX = "ask the authority to run `parallax consortium rotate-ca`, and to push the manifest"


logger = logging.getLogger(__name__)


class CertificateMonitor:
    def __init__(self, config: NodeConfig, manifest: Manifest | None = None) -> None:
        self.credentials = Credentials(config, manifest)

    async def reload_files(self) -> None:
        # Links keep using the old files while the new ones do not load.
        with contextlib.suppress(ConfigurationError):
            await self.credentials.reload_files()

    def get_expiry(self) -> tuple[datetime, str, str]:
        """Return the earlier expiry, the name of its certificate, and the remedy."""
        site_expiry = self.credentials.certificate.not_valid_after_utc
        ca_expiry = self.credentials.ca_chain[-1].not_valid_after_utc
        if ca_expiry < site_expiry:
            return ca_expiry, "the CA certificate", ROTATION_FIX
        return site_expiry, "the site's certificate", RENEWAL_FIX

    def get_revocation_error(self, manifest: Manifest, revoked_serials: Set[str]) -> str | None:
        """`revoked_serials` are from neighbors, which send no manifest to a revoked site."""
        certificate = self.credentials.certificate
        serial = get_certificate_serial(certificate)
        public_key = get_public_key(certificate).public_bytes_raw()
        is_revoked = serial in revoked_serials or manifest.is_revoked(serial, public_key)
        return f"certificate {serial} is revoked; {REKEY_FIX}" if is_revoked else None

    def get_replacement_error(self, manifest: Manifest, replaced_serials: Set[str]) -> str | None:
        """`replaced_serials` are from neighbors, which send no manifest to an older key."""
        certificate = self.credentials.certificate
        serial = get_certificate_serial(certificate)
        public_key = get_public_key(certificate).public_bytes_raw()
        is_replaced = serial in replaced_serials or any(
            public_key in site.public_keys[:-1] and site.site_id == get_common_name(certificate)
            for site in manifest.sites
        )
        return f"this site's key was replaced; {NEW_KEY_FIX}" if is_replaced else None

    def get_error(self) -> str | None:
        start = self.credentials.certificate.not_valid_before_utc
        if time.time() < start.timestamp():
            return (
                f"the site's certificate is not valid before {start:%Y-%m-%d}; correct the clock "
                f"of this machine, or else that of the authority, and {RENEWAL_FIX}"
            )
        expiry, name, fix = self.get_expiry()
        is_expired = time.time() > expiry.timestamp()
        return f"{name} expired on {expiry:%Y-%m-%d}; {fix}" if is_expired else None


def store_renewed_certificate(config: NodeConfig, manifest: Manifest) -> None:
    """Update `certificate_file`, which a site needs once it has lost the stored manifest."""
    path = Path(config.certificate_file).resolve()
    try:
        if (renewed := load_site_chain(path, manifest)) != load_site_chain(path):
            write_file(path, renewed.encode_pem())
    except (OSError, ConfigurationError) as error:
        logger.warning("certificate_not_stored", extra={"fields": {"cause": str(error)}})
