"""Finds the source files that the client's command and its Python interface import."""

from modulefinder import ModuleFinder
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"


def list_client_files() -> dict[str, str]:
    """Return each file's path in the wheel, by its path in the checkout."""
    finder = ModuleFinder([str(SOURCE_DIRECTORY)])
    finder.import_hook("parallax_walk.cli.client_app")
    paths = [Path(module.__file__) for module in finder.modules.values() if module.__file__]
    return {str(path): path.relative_to(SOURCE_DIRECTORY).as_posix() for path in paths}
