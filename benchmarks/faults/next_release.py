"""Builds a copy of the package that stands for the next release, with protocol level 2.

At level 2 no message of it decodes in this release. At level 1 it uses each permitted extension.
"""

import os
import shutil
import sys
from pathlib import Path

import parallax_walk
from parallax_walk.node.main import run_node

# In a site's directory, a link to the release that its node runs.
RELEASE_LINK_NAME = "release"

_APPENDED_CODE = {
    "protocol/levels.py": "SUPPORTED_LEVELS = LevelRange(1, 2)",
    "engine/routing/network.py": """
_encode_level_1, _decode_level_1, get_level = encode_message, decode_message, lambda: 1

def encode_message(message):
    payload = _encode_level_1(message)
    return payload if get_level() == 1 else b"\\xc1" + payload[::-1]

def decode_message(payload):
    return _decode_level_1(bytes(payload)[:0:-1] if payload[0] == 0xC1 else payload)
""",
    "engine/site.py": """
from parallax_walk.engine.routing import network
from parallax_walk.protocol.messages import Message

class Greeting(Message, frozen=True, tag=127):
    pass

class SiteEngine(SiteEngine):
    def start(self):
        network.get_level = lambda: self.context.witnessed.protocol_level
        self._link_state.advertise(extensions=b"next release")
        super().start()

    def set_link_state(self, neighbor, is_up):
        super().set_link_state(neighbor, is_up)
        self.context.network.send_to_neighbors([neighbor] * is_up, Greeting())
""",
}
_REPLACED_CODE = {
    "protocol/records.py": (
        "    def get_identity(self) -> Hashable:\n        return Header",
        "    added_field: int = 7\n{}",
    ),
    "config/manifest.py": (
        "    protocol_level: int = 1",
        "{}\n    added_field: int | msgspec.UnsetType = msgspec.UNSET",
    ),
    "cli/upgrade.py": ("protocol_level=level", "{}, added_field=1"),
}


def build_next_release(directory: Path) -> Path:
    """Return the directory to put on PYTHONPATH."""
    package = directory / "parallax_walk"
    shutil.copytree(Path(parallax_walk.__file__).parent, package)
    for name, code in _APPENDED_CODE.items():
        (package / name).write_text(f"{(package / name).read_text()}\n{code}\n")
    for name, (old, template) in _REPLACED_CODE.items():
        text = (package / name).read_text()
        if text.count(old) != 1:
            raise ValueError(f"{name} has {old!r} {text.count(old)} times, expected once")
        (package / name).write_text(text.replace(old, template.format(old)))
    return directory


def run_selected_release(config) -> None:
    """The node entry point of a cluster whose sites run different releases."""
    directory = Path(config.key_file).parent
    if (directory / RELEASE_LINK_NAME).exists():
        environment = os.environ | {"PYTHONPATH": str((directory / RELEASE_LINK_NAME).resolve())}
        command = [sys.executable, "-m", "parallax_walk", "node", str(directory / "node.toml")]
        os.execve(sys.executable, command, environment)
    run_node(config)
