"""`parallax node`: run one site."""

from parallax_walk.cli.admin_options import ConfigArgument


def start_node(config_file: ConfigArgument) -> None:
    """Run this site's node. SIGTERM or Ctrl-C hands the token on and then stops it."""
    from parallax_walk.config.loading import load_node_config
    from parallax_walk.node.main import run_node

    run_node(load_node_config(config_file))
