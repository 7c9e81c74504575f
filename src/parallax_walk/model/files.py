"""Finds the files of a Hugging Face model, and compares them with the manifest's hashes."""

import contextlib
import functools
import os
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3
from huggingface_hub import constants, get_session, set_client_factory, snapshot_download
from huggingface_hub.errors import LocalEntryNotFoundError

from parallax_walk.config.git_lfs import check_not_lfs_pointer
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError

_INDEX_NAME = "model.safetensors.index.json"
# With the index's shards and the tokenizer's own files, these are all that loading can read.
_PINNED_PATTERNS = (
    "config.json",
    "generation_config.json",
    "model*.safetensors",
    _INDEX_NAME,
    "tokenizer*",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.*",
    "vocab.*",
    "merges.txt",
    "*.model",
)
PINNING_ADVICE = "if the model needs a file without a hash, run `parallax consortium pin-model`"


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]


def find_model_directory(
    spec: ModelSpec, model_directory: str | None, may_download: bool = True
) -> Path:
    """Return the site's own copy or the cached one. Download the model only if neither exists.

    `model_directory` holds the files, or a subdirectory of them for each run's model.
    """
    directory = Path(model_directory or spec.name).expanduser()
    if model_directory is not None and os.path.isdir(named := directory / Path(spec.name).name):
        return named
    # A hub name is a relative path, which cannot be looked up in an unsearchable directory.
    if os.path.isdir(directory):
        return directory
    if model_directory is not None or directory.is_absolute():
        raise ConfigurationError(
            f"model directory {directory} does not exist or cannot be read; "
            "set worker.model_directory to this site's copy of the base model"
        )
    constants.HF_HUB_DISABLE_TELEMETRY = True
    try:
        with contextlib.suppress(LocalEntryNotFoundError):
            cached = _download_snapshot(spec, local_files_only=True)
            if spec.file_hashes and all((cached / name).exists() for name in spec.file_hashes):
                return cached
        if not may_download:
            raise ConfigurationError(f"model {spec.name} is not a directory, and is not cached")
        _install_request_timeout()
        return _download_snapshot(spec, local_files_only=False)
    except ConfigurationError:
        raise
    except Exception as error:
        # The HTTP library's errors, such as a proxy's refusal, have no common base with the hub's.
        raise ConfigurationError(
            f"model {spec.name} is not a directory and cannot be downloaded: {error}"
        ) from None


@functools.cache
def _install_request_timeout() -> None:
    """Apply HF_HUB_DOWNLOAD_TIMEOUT to the hub's metadata requests, which pass `timeout=None`."""

    def set_timeout(request: Any) -> None:
        request.extensions["timeout"] = {
            phase: timeout_s or constants.HF_HUB_DOWNLOAD_TIMEOUT
            for phase, timeout_s in request.extensions["timeout"].items()
        }

    # The hub replaces its client after a connection error, and its releases differ in the class.
    client = get_session()
    hooks = {**client.event_hooks, "request": [*client.event_hooks["request"], set_timeout]}
    set_client_factory(
        functools.partial(type(client), event_hooks=hooks, follow_redirects=True, timeout=None)
    )


def _download_snapshot(spec: ModelSpec, local_files_only: bool) -> Path:
    def download_files(patterns: Sequence[str]) -> Path:
        return Path(
            snapshot_download(
                spec.name,
                revision=spec.revision,
                allow_patterns=list(patterns),
                ignore_patterns="*/*",
                local_files_only=local_files_only,
            )
        )

    directory = download_files(_PINNED_PATTERNS)
    missing = [name for name in _list_shard_names(directory) if not (directory / name).exists()]
    return download_files(missing) if missing else directory


def _list_shard_names(directory: Path) -> list[str]:
    path = directory / _INDEX_NAME
    # transformers prefers a single file to the index.
    if not path.exists() or (directory / "model.safetensors").exists():
        return []
    check_not_lfs_pointer(path)
    try:
        index = msgspec.json.decode(path.read_bytes(), type=_ShardIndex)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path} is not an index of shards: {error}") from None
    names = sorted(set(index.weight_map.values()))
    for name in names:
        if Path(name).name != name or not name.endswith(".safetensors"):
            raise ConfigurationError(
                f"{path} names the shard {name}, which is no safetensors file of that directory; "
                "pickled weights are not loaded"
            )
    return names


def _list_pinned_files(directory: Path, other_names: Iterable[str]) -> list[Path]:
    names = {*_list_shard_names(directory), *other_names}
    return [
        path
        for path in sorted(directory.iterdir())
        if path.name in names or any(fnmatch(path.name, item) for item in _PINNED_PATTERNS)
        if path.is_file()
    ]


@contextlib.contextmanager
def link_pinned_files(directory: Path, other_names: Iterable[str]) -> Iterator[Path]:
    """Yield a directory of links to the pinned files, so that loading can read no other file."""
    with tempfile.TemporaryDirectory(prefix="parallax-model-") as name:
        for path in _list_pinned_files(directory, other_names):
            Path(name, path.name).symlink_to(path.resolve())
        yield Path(name)


def compute_file_hashes(directory: Path, other_names: Iterable[str] = ()) -> dict[str, str]:
    paths = _list_pinned_files(directory, other_names)
    for path in paths:
        check_not_lfs_pointer(path)
    return {path.name: blake3().update_mmap(path).hexdigest() for path in paths}


def verify_file_hashes(directory: Path, expected: dict[str, str], remedy: str = "") -> None:
    """Raise a ConfigurationError that names each missing, additional or different file."""
    actual = compute_file_hashes(directory, expected)
    differences = [f"{name} is missing" for name in expected if name not in actual]
    for name, digest in actual.items():
        if name not in expected:
            differences.append(f"{name} is not in the manifest")
        elif digest != expected[name]:
            differences.append(f"{name} has hash {digest[:12]}, expected {expected[name][:12]}")
    if not expected.keys() >= set(_list_shard_names(directory)):
        differences.append(PINNING_ADVICE)
    elif differences and remedy:
        differences.append(remedy)
    if differences:
        raise ConfigurationError(
            f"the base model in {directory} differs from the manifest: {'; '.join(differences)}"
        )
