"""Keeps a directory, and optionally a vLLM server, at the newest published version."""

import fcntl
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.client import Client
from parallax_walk.serving.durable_files import move_new_directory, replace_file, sync_directory
from parallax_walk.serving.vllm import VllmServer
from parallax_walk.serving.wire import format_adapter_name

LINK_NAME = "latest"
WORK_DIRECTORY_NAME = ".parallax-follow"


class FollowerState(msgspec.Struct):
    genesis_hash: str
    last_step: int = -1
    # The steps whose directories the follower created, and may therefore delete.
    created_steps: set[int] = set()
    run: int | None = 1


class Follower:
    """Create one with `open_follower`. Any call may fail and be repeated."""

    def __init__(
        self,
        client: Client,
        directory: Path,
        kept_count: int,
        add_files: Callable[[Path], None] | None,
        vllm: VllmServer | None,
    ) -> None:
        self._client = client
        self._directory = directory
        self._kept_count = kept_count
        self._add_files = add_files
        self._vllm = vllm
        self._state_path = directory / WORK_DIRECTORY_NAME / "state.json"
        self._staging = directory / WORK_DIRECTORY_NAME / "staging"
        self._withdrawn_steps: set[int] = set()
        self._state = FollowerState("")
        if self._state_path.exists():
            try:
                self._state = msgspec.json.decode(self._state_path.read_bytes(), type=FollowerState)
            except msgspec.DecodeError as error:
                raise ConfigurationError(f"{self._state_path} is damaged: {error}") from None

    def deliver_versions(self) -> Iterator[int]:
        """Yield each new step once `latest` names it. A first run starts at the newest version."""
        state, genesis_hash = self._state, self._client.get_genesis_hash()
        if state.genesis_hash not in ("", genesis_hash):
            raise ConfigurationError(
                f"{self._directory} follows the consortium with genesis {state.genesis_hash}; "
                "choose another output directory"
            )
        state.genesis_hash = genesis_hash
        versions = self._client.fetch_versions(state.last_step)
        self._withdrawn_steps.update(versions.withdrawn_steps)
        # An interrupted delivery may have moved `latest`, and a withdrawn one is never repeated.
        latest_name = (self._directory / LINK_NAME).resolve().name
        for step in self._withdrawn_steps:
            if step > state.last_step and format_adapter_name(step) == latest_name:
                state.last_step = step
                self._store_state()
        runs = {item.step: item.run for item in versions.data if item.step > state.last_step}
        for step in sorted(runs)[0 if state.last_step >= 0 else -1 :]:
            # The engine that reads this directory has loaded one base model.
            if state.last_step >= 0 and runs[step] != state.run:
                raise ConfigurationError(
                    f"{self._directory} follows run {state.run}, and step {step} belongs to run "
                    f"{runs[step]}; start the serving engine on that run's base model, and follow "
                    "into another output directory"
                )
            state.run = runs[step]
            self._deliver_version(step)
            yield step

    def apply_retention(self) -> None:
        """Load the newest step into vLLM, then unload and delete withdrawn and old ones."""
        state, last_step = self._state, self._state.last_step
        steps = {*state.created_steps, last_step} - self._withdrawn_steps
        kept_steps = set(sorted(step for step in steps if step <= last_step)[-self._kept_count :])
        if last_step in self._withdrawn_steps:
            # An older version must not become the newest again.
            kept_steps.clear()
            (self._directory / LINK_NAME).unlink(missing_ok=True)
        loaded_steps: set[int] = set()
        try:
            if self._vllm is not None and last_step >= 0:
                loaded_steps = self._vllm.list_steps()
                self._update_vllm(self._vllm, loaded_steps, kept_steps)
        finally:
            # vLLM reads an adapter again after it has evicted it from its cache.
            for step in state.created_steps - kept_steps - loaded_steps:
                self._delete_version(step)

    def _update_vllm(self, vllm: VllmServer, loaded_steps: set[int], kept_steps: set[int]) -> None:
        last_step = self._state.last_step
        try:
            if last_step in kept_steps - loaded_steps:
                vllm.load_step(last_step)
                loaded_steps.add(last_step)
        finally:
            # If the newest step does not load, the earlier ones go on serving.
            is_replaced = last_step in loaded_steps or not kept_steps
            obsolete = loaded_steps - kept_steps if is_replaced else self._withdrawn_steps
            for step in sorted(obsolete & loaded_steps):
                if step <= last_step:
                    vllm.unload_step(step)
                    loaded_steps.remove(step)

    def _deliver_version(self, step: int) -> None:
        shutil.rmtree(self._staging, ignore_errors=True)
        source = self._client.export_version(
            self._staging, step, self._add_files, renews_lease=False
        )
        destination = self._directory / source.name
        if not destination.exists():
            self._state.created_steps.add(step)
            self._store_state()
        move_new_directory(source, destination)
        link = self._staging / LINK_NAME
        link.symlink_to(source.name, target_is_directory=True)
        os.replace(link, self._directory / LINK_NAME)
        sync_directory(self._directory)
        self._state.last_step = step
        self._store_state()

    def _delete_version(self, step: int) -> None:
        """Rename first, so that a directory with a version's name is always complete."""
        path = self._directory / format_adapter_name(step)
        if (self._directory / LINK_NAME).resolve() == path.resolve():
            return
        shutil.rmtree(self._staging, ignore_errors=True)
        if path.exists():
            shutil.rmtree(path.rename(self._staging))
        self._state.created_steps.remove(step)
        self._store_state()

    def _store_state(self) -> None:
        replace_file(self._state_path, msgspec.json.encode(self._state))


@contextmanager
def open_follower(
    client: Client,
    directory: Path,
    kept_count: int,
    add_files: Callable[[Path], None] | None = None,
    vllm: VllmServer | None = None,
) -> Iterator[Follower]:
    """Lock `directory`, because a second follower could move `latest` back."""
    (directory / WORK_DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    with (directory / WORK_DIRECTORY_NAME / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigurationError(f"another `export --follow` writes to {directory}") from None
        yield Follower(client, directory, kept_count, add_files, vllm)
