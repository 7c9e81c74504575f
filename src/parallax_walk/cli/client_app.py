"""The `parallax` command of the distribution parallax-walk-client."""

from importlib import import_module, metadata
from typing import Any

from typer.core import TyperGroup

from parallax_walk.cli.base_app import SITE_DISTRIBUTION, create_app, run_app
from parallax_walk.errors import ConfigurationError

CLIENT_DISTRIBUTION = "parallax-walk-client"


class ClientGroup(TyperGroup):
    def get_command(self, context: Any, name: str) -> Any:
        if name not in self.commands:
            raise ConfigurationError(
                f"{CLIENT_DISTRIBUTION} has no command {name!r}, only {', '.join(self.commands)}. "
                f"The others need {SITE_DISTRIBUTION}: run `pip install .` in the repository's root"
            )
        return self.commands[name]


def main() -> None:
    # Installing the client into a site's environment replaces the site's script with this one.
    if any(metadata.distributions(name=SITE_DISTRIBUTION)):
        import_module("parallax_walk.cli.app").main()
    else:
        run_app(create_app(CLIENT_DISTRIBUTION, ClientGroup))
