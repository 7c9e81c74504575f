"""Reads and writes TOML configuration files."""

import io
import os
import re
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from parallax_walk.config.addresses import check_proxy_url, parse_address
from parallax_walk.config.api_config import ApiKey
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError

StructT = TypeVar("StructT", bound=msgspec.Struct)

# A string field of NodeConfig, at any depth, is a path if its name has one of these suffixes.
_PATH_SUFFIXES = ("directory", "_file", "_socket", "_path")

MAX_TEXT_FILE_BYTES = 64 * 1024 * 1024
MAX_TOML_BYTES = 1024 * 1024
# The TOML parser's memory is quadratic in the number of parts of a dotted key.
MAX_TOML_KEY_PART_COUNT = 16
_TOML_KEY_PART = r"""[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+'"""
_LONG_TOML_KEY = re.compile(
    rf"(?:\.[ \t]*+(?:{_TOML_KEY_PART})[ \t]*+){{{MAX_TOML_KEY_PART_COUNT}}}"
)


def read_text_file(path: Path, max_bytes: int = MAX_TEXT_FILE_BYTES) -> str:
    """Return the contents of a UTF-8 file, without a byte-order mark."""
    try:
        with path.open("rb") as file:
            data = file.read(max_bytes + 1)
        if len(data) > max_bytes:
            raise ConfigurationError(f"{path} is larger than the limit of {max_bytes:,} bytes")
        return io.TextIOWrapper(io.BytesIO(data), "utf-8-sig").read()
    except UnicodeDecodeError:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None


def load_toml(path: Path, struct_type: type[StructT]) -> StructT:
    text = read_text_file(path, MAX_TOML_BYTES)
    if _LONG_TOML_KEY.search(text):
        raise ConfigurationError(
            f"{path} has a dotted name of more than {MAX_TOML_KEY_PART_COUNT} parts"
        )
    try:
        return msgspec.toml.decode(text, type=struct_type)
    except (msgspec.DecodeError, ConfigurationError, RecursionError, ValueError) as error:
        raise ConfigurationError(f"{path}: {error}") from None


def load_node_config(path: Path | str) -> NodeConfig:
    """Return the validated configuration, with every path resolved against the file."""
    path = Path(path)
    config = load_toml(path, NodeConfig)
    try:
        _validate_node_config(config)
    except ConfigurationError as error:
        raise ConfigurationError(f"{path}: {error}") from None
    config = _resolve_paths(config, path.absolute().parent)
    budget_path = Path(config.notes.privacy_budget_file).resolve()
    if budget_path.is_relative_to(Path(config.state_directory).resolve()):
        raise ConfigurationError(
            f"{path}: notes.privacy_budget_file {budget_path} must be outside state_directory, "
            "which can be wiped or restored"
        )
    if budget_path in (Path(name).resolve() for name in config.notes.privacy_budget_copies):
        raise ConfigurationError(
            f"{path}: notes.privacy_budget_copies must not name privacy_budget_file itself"
        )
    return config


def load_running_config(path: Path) -> NodeConfig:
    """Return the configuration of a node that follows the API keys in `path`."""
    return msgspec.structs.replace(load_node_config(path), source_file=str(path.absolute()))


class _KeysTable(msgspec.Struct, frozen=True):
    keys: tuple[ApiKey, ...] = ()


class _KeysFile(msgspec.Struct, frozen=True):
    # Required, so that a file that an editor has just truncated is invalid.
    site_id: str
    api: _KeysTable = _KeysTable()


def load_api_keys(path: Path) -> tuple[ApiKey, ...]:
    """Return the keys of a `node.toml`, whatever its other settings are."""
    return load_toml(path, _KeysFile).api.keys


def write_node_config(path: Path | str, config: NodeConfig) -> None:
    Path(path).write_bytes(msgspec.toml.encode(_drop_none_values(msgspec.to_builtins(config))))


def find_path_setting(config: msgspec.Struct, path: str) -> str | None:
    """Return the name of the setting that names `path`, or a directory that contains it."""
    for name, value in msgspec.structs.asdict(config).items():
        if isinstance(value, msgspec.Struct) and (inner_name := find_path_setting(value, path)):
            return f"{name}.{inner_name}"
        if _is_path_setting(name, value) and Path(path).is_relative_to(value):
            return name
    return None


def _is_path_setting(name: str, value: object) -> bool:
    return isinstance(value, str) and name.endswith(_PATH_SUFFIXES)


def _validate_node_config(config: NodeConfig) -> None:
    addresses = (
        config.listen_address,
        config.api.listen_address,
        *config.neighbor_addresses.values(),
    )
    for address in addresses:
        if address is not None:
            parse_address(address)
    if config.proxy_url is not None:
        check_proxy_url(config.proxy_url)
    has_one_source = (config.notes.directory is None) != (config.notes.synthetic is None)
    if config.participation.trains and not has_one_source:
        raise ConfigurationError("[notes] must set exactly one of `directory` and `synthetic`")
    for path in config.notes.privacy_budget_copies:
        if not Path(path).is_absolute():
            raise ConfigurationError(
                f"notes.privacy_budget_copies needs absolute paths, got {path}"
            )
    for name in ("ledger_retention_slots", "retained_version_count"):
        if (count := getattr(config, name)) is not None and count < 1:
            raise ConfigurationError(f"{name} must be at least 1, got {count}")


def _resolve_paths(config: StructT, base_directory: Path) -> StructT:
    changes: dict[str, Any] = {}
    for name, value in msgspec.structs.asdict(config).items():
        if isinstance(value, msgspec.Struct):
            changes[name] = _resolve_paths(value, base_directory)
        elif _is_path_setting(name, value):
            changes[name] = str(base_directory / os.path.expanduser(value))
    return msgspec.structs.replace(config, **changes)


def _drop_none_values(table: dict[str, Any]) -> dict[str, Any]:
    """Return `table` without its None values, which TOML cannot represent."""
    return {
        name: _drop_none_values(value) if isinstance(value, dict) else value
        for name, value in table.items()
        if value is not None
    }
