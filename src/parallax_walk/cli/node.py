"""`parallax node`: run one site."""

from pathlib import Path

from parallax_walk.cli.admin_options import ConfigArgument
from parallax_walk.errors import ConfigurationError


def start_node(config_file: ConfigArgument) -> None:
    """Run this site's node. SIGTERM or Ctrl-C hands the token on and then stops it."""
    from parallax_walk.config.loading import find_path_setting, load_running_config
    from parallax_walk.node.main import run_node

    config = load_running_config(config_file)
    authority_files = (config.ca_file, config.manifest_file, config.certificate_file)
    if missing_files := [file for file in authority_files if not Path(file).exists()]:
        raise ConfigurationError(
            f"missing {', '.join(missing_files)}; copy ca.crt, manifest.json and "
            f"certificates/{config.site_id}.crt from the authority"
        )
    try:
        run_node(config)
    except OSError as error:
        if setting := find_path_setting(config, str(error.filename)):
            message = f"cannot use {setting} {error.filename}: {error.strerror}"
            raise ConfigurationError(message) from None
        raise
