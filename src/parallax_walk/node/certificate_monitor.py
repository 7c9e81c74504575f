"""When the certificates that a site's links need expire."""

import contextlib
import time
from datetime import datetime

from parallax_walk.config.keys import load_certificate
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.tls import Credentials

RENEWAL_FIX = "ask the authority to run `parallax consortium renew`, then replace certificate_file"
NEW_ROOT_FIX = "export the best adapter, and start a new consortium from it with a new authority"


class CertificateMonitor:
    def __init__(self, config: NodeConfig) -> None:
        paths = (config.certificate_file, config.ca_file)

        def load_expiries() -> list[datetime]:
            # Raises for files that the links do not load either, such as another site's.
            Credentials(config)
            return [load_certificate(path).not_valid_after_utc for path in paths]

        self._expiries = ReloadedValue((*paths, config.key_file), load_expiries)

    async def reload_files(self) -> None:
        # Links keep using the old files while the new ones do not load.
        with contextlib.suppress(ConfigurationError):
            await self._expiries.reload_value()

    def get_expiry(self) -> tuple[datetime, str, str]:
        """Return the earlier expiry, the name of its certificate, and the remedy."""
        site_expiry, ca_expiry = self._expiries.value
        if ca_expiry < site_expiry:
            return ca_expiry, "the CA certificate", NEW_ROOT_FIX
        return site_expiry, "the site's certificate", RENEWAL_FIX

    def get_error(self) -> str | None:
        expiry, name, fix = self.get_expiry()
        is_expired = time.time() > expiry.timestamp()
        return f"{name} expired on {expiry:%Y-%m-%d}; {fix}" if is_expired else None
