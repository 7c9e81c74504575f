"""Finds the files of a Hugging Face model, and compares them with the manifest's hashes."""

import contextlib
from fnmatch import fnmatch
from pathlib import Path

from blake3 import blake3
from huggingface_hub import constants, snapshot_download
from huggingface_hub.errors import LocalEntryNotFoundError

from parallax_walk.config.git_lfs import check_not_lfs_pointer
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError

# The files that determine a model's outputs. Pickled weights (*.bin) are never loaded.
_PINNED_PATTERNS = (
    "config.json",
    "generation_config.json",
    "model*.safetensors",
    "model.safetensors.index.json",
    "tokenizer*",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.*",
    "vocab.*",
    "merges.txt",
    "*.model",
)


def find_model_directory(spec: ModelSpec, model_directory: str | None) -> Path:
    """Return the site's own copy or the cached one. Download the model only if neither exists."""
    directory = Path(model_directory or spec.name).expanduser()
    if directory.is_dir():
        return directory
    if model_directory is not None or directory.is_absolute():
        raise ConfigurationError(
            f"model directory {directory} does not exist; "
            "set worker.model_directory to this site's copy of the base model"
        )
    constants.HF_HUB_DISABLE_TELEMETRY = True
    try:
        with contextlib.suppress(LocalEntryNotFoundError):
            cached = _download_snapshot(spec, local_files_only=True)
            if spec.file_hashes and all((cached / name).exists() for name in spec.file_hashes):
                return cached
        return _download_snapshot(spec, local_files_only=False)
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"model {spec.name} is not a directory and cannot be downloaded: {error}"
        ) from None


def _download_snapshot(spec: ModelSpec, local_files_only: bool) -> Path:
    return Path(
        snapshot_download(
            spec.name,
            revision=spec.revision,
            allow_patterns=list(_PINNED_PATTERNS),
            ignore_patterns="*/*",
            local_files_only=local_files_only,
        )
    )


def compute_file_hashes(directory: Path) -> dict[str, str]:
    paths = [
        path
        for path in sorted(directory.iterdir())
        if path.is_file() and any(fnmatch(path.name, pattern) for pattern in _PINNED_PATTERNS)
    ]
    for path in paths:
        check_not_lfs_pointer(path)
    return {path.name: blake3().update_mmap(path).hexdigest() for path in paths}


def verify_file_hashes(directory: Path, expected: dict[str, str]) -> None:
    """Raise a ConfigurationError that names each missing, additional or different file."""
    actual = compute_file_hashes(directory)
    differences = [f"{name} is missing" for name in expected if name not in actual]
    for name, digest in actual.items():
        if name not in expected:
            differences.append(f"{name} is not in the manifest")
        elif digest != expected[name]:
            differences.append(f"{name} has hash {digest[:12]}, expected {expected[name][:12]}")
    if differences:
        raise ConfigurationError(
            f"the base model in {directory} differs from the manifest: {'; '.join(differences)}"
        )
