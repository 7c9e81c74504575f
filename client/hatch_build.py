"""Puts only the client's modules into its wheel."""

import runpy
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ClientModulesHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        modules = runpy.run_path(str(Path(self.root, "modules.py")))
        build_data["force_include"] |= modules["list_client_files"]()
