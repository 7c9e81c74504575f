"""Where the API listens, and its TLS certificate."""

import logging
import ssl
from functools import partial

from parallax_walk.config.addresses import parse_address
from parallax_walk.config.api_config import ApiConfig
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.local_users import is_loopback_host

logger = logging.getLogger(__name__)


def parse_listen_address(config: ApiConfig) -> tuple[str, int]:
    host, port = parse_address(config.listen_address)
    if not (config.keys or config.oidc) and not is_loopback_host(host):
        raise ConfigurationError(
            f"api.listen_address {config.listen_address} is not a loopback address, so api.keys "
            "or api.oidc is required; create a key with `parallax api-key NAME`"
        )
    if not (is_loopback_host(host) or config.tls_certificate_file or config.behind_tls_proxy):
        raise ConfigurationError(
            f"api.listen_address {config.listen_address} is not a loopback address, so keys and "
            "prompts would travel unencrypted; set api.tls_certificate_file and api.tls_key_file, "
            "or api.behind_tls_proxy = true if only a TLS proxy can reach that address"
        )
    return host, port


def create_tls_context(config: ApiConfig) -> ReloadedValue[ssl.SSLContext] | None:
    certificate_file, key_file = config.tls_certificate_file, config.tls_key_file
    if certificate_file is None and key_file is None:
        return None
    if certificate_file is None or key_file is None:
        raise ConfigurationError("set both api.tls_certificate_file and api.tls_key_file, or none")
    return ReloadedValue(
        (certificate_file, key_file), partial(_load_context, certificate_file, key_file)
    )


async def reload_tls_context(context: ReloadedValue[ssl.SSLContext]) -> ssl.SSLContext:
    """Return the context of the current files, or the previous one if they do not load."""
    try:
        await context.reload_value()
    except ConfigurationError as error:
        logger.warning("api_certificate_not_reloaded", extra={"fields": {"cause": str(error)}})
    return context.value


def _load_context(certificate_file: str, key_file: str) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        # The empty password makes an encrypted key fail instead of prompting on the terminal.
        context.load_cert_chain(certificate_file, key_file, password="")
    except OSError as error:
        raise ConfigurationError(
            f"cannot load api.tls_certificate_file {certificate_file} with "
            f"api.tls_key_file {key_file}: {error}"
        ) from None
    return context
