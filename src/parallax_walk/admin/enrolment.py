"""The site's half of enrolment: its key, state directory and signing request."""

from importlib import resources
from pathlib import Path
from string import Template

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.admin.certificates import create_signing_request, encode_private_key
from parallax_walk.config.addresses import parse_address
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest_validation import validate_site_id
from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.files import write_file
from parallax_walk.storage.state_directory import ensure_store_id


def create_site_request(site_id: str, store_id: int, key_file: Path, request_file: Path) -> None:
    """Write `request_file` for the key in `key_file`, which is generated if it does not exist."""
    validate_site_id(site_id)
    if not key_file.exists():
        pem = encode_private_key(Ed25519PrivateKey.generate())
        write_file(key_file, pem, mode=0o600, overwrite=False)
    write_file(request_file, create_signing_request(site_id, store_id, load_private_key(key_file)))


def initialize_site(
    directory: Path, site_id: str, listen_address: str | None, api_address: str
) -> Path:
    """Create what `directory` lacks of a site's files, and return its signing request's path."""
    validate_site_id(site_id)
    config_file = directory / "node.toml"
    if not config_file.exists():
        text = _render_node_config(site_id, listen_address, api_address)
        write_file(config_file, text.encode(), mode=0o600, overwrite=False)
    config = load_node_config(config_file)
    if config.site_id != site_id:
        raise ConfigurationError(f"{config_file} belongs to site {config.site_id}")
    request_file = directory / f"{site_id}.csr"
    store_id = ensure_store_id(Path(config.state_directory))
    create_site_request(site_id, store_id, Path(config.key_file), request_file)
    return request_file


def _render_node_config(site_id: str, listen_address: str | None, api_address: str) -> str:
    # Validated ids and addresses hold no character that TOML would have to escape.
    parse_address(api_address)
    if listen_address is None:
        listen_line = '# listen_address = "0.0.0.0:7400"'
    else:
        parse_address(listen_address)
        listen_line = f'listen_address = "{listen_address}"'
    template = resources.files(__package__).joinpath("node_template.toml").read_text("utf-8")
    return Template(template).substitute(
        site_id=site_id, listen_line=listen_line, api_address=api_address
    )
