"""Keeps a directory, and optionally a vLLM server, at the newest published version."""

import fcntl
import math
import operator
import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import msgspec

from parallax_walk.errors import ConfigurationError, ParallaxError, ReadRefusedError, StorageError
from parallax_walk.serving.client import Client, SiteVersions, read_weights_hashes
from parallax_walk.serving.durable_files import (
    WORK_DIRECTORY_NAME,
    lock_export_marker,
    move_new_directory,
    replace_file,
    sync_directory,
)
from parallax_walk.serving.transport import SiteError, SitePoller
from parallax_walk.serving.vllm import VllmServer
from parallax_walk.serving.wire import format_adapter_name

LINK_NAME = "latest"
# The longest wait for one site's list while another site has sent its own.
SITE_POLL_TIMEOUT_S = 5.0
# The longest wait for a site to fetch a version that precedes the listed ones.
PENDING_VERSION_TIMEOUT_S = 600.0
# The longest wait for a version that only outdated sites list, if they all fail to export it.
EXPORT_FAILURE_TIMEOUT_S = 30.0


class FollowerState(msgspec.Struct):
    genesis_hash: str
    last_step: int = -1
    # The steps whose directories the follower created, and may therefore delete.
    created_steps: set[int] = set()
    run: int | None = 1
    # Those of `created_steps` and `last_step` that are withdrawn. A restart needs no site for them.
    withdrawn_steps: set[int] = set()


class Follower:
    """Create one with `open_follower`. Any call may fail and be repeated."""

    def __init__(
        self,
        client: Client,
        directory: Path,
        kept_count: int,
        add_files: Callable[[Path], None] | None,
        vllm: VllmServer | None,
        report_withdrawal: Callable[[int], None] | None,
    ) -> None:
        self._client = client
        self._directory = directory
        self._kept_count = kept_count
        self._add_files = add_files
        self._vllm = vllm
        self._state_path = directory / WORK_DIRECTORY_NAME / "state.json"
        self._staging = directory / WORK_DIRECTORY_NAME / "staging"
        self._report_withdrawal = report_withdrawal
        self._withdrawn_steps: set[int] = set()
        self._reported_steps: set[int] = set()
        # The hashes of the local versions, and of those that the sites last listed, by step.
        self._local_hashes: dict[int, set[str]] = {}
        self._listed_hashes: dict[int, set[str]] = {}
        self._has_reached_min_step = False
        # When the wait for each pending step started.
        self._pending_times: dict[int, float] = {}
        # When the export of a version that no current site lists first failed since a delivery.
        self._failed_at = math.inf
        self._state = FollowerState("")
        if self._state_path.exists():
            try:
                self._state = msgspec.json.decode(self._state_path.read_bytes(), type=FollowerState)
            except msgspec.DecodeError as error:
                raise ConfigurationError(f"{self._state_path} is damaged: {error}") from None
        self._withdrawn_steps |= self._state.withdrawn_steps
        if vllm is not None:
            # Until its first list, the server may use any directory of an earlier process.
            vllm.used_steps |= self._state.created_steps

    def deliver_versions(self) -> Iterator[int]:
        """Yield each new step once `latest` names it. A first run starts at the newest version.

        Delivery starts only once a site has the highest step that the user has seen.
        """
        sites: dict[str, SiteVersions] = {}
        try:
            self._check_consortium()
            sites = self._poller.fetch_results()
        finally:
            # During an outage, another of the user's processes may learn of a withdrawal.
            if self._state.genesis_hash:
                self._update_withdrawals(sites)
        min_step = 0 if self._has_reached_min_step else self._client.get_step_store().read_step()
        if self._list_removed_steps() - self._reported_steps:
            # A download can take long, and can fail. The caller's own call reports any error.
            with suppress(ParallaxError, OSError):
                self.apply_retention()
        current_sites = {url: site for url, site in sites.items() if site.problem is None}
        yield from self._deliver_listed_versions(current_sites or sites, min_step)
        if not current_sites:
            problems = "; ".join(f"{url}: {site.problem}" for url, site in sorted(sites.items()))
            raise SiteError(f"new versions and withdrawals may be missing: {problems}")

    def apply_retention(self) -> None:
        """Remove withdrawn versions, load the newest step into vLLM, and remove old versions."""
        state, last_step = self._state, self._state.last_step
        steps = {*state.created_steps, last_step} - self._withdrawn_steps
        kept_steps = set(sorted(step for step in steps if step <= last_step)[-self._kept_count :])
        if last_step in self._withdrawn_steps:
            # An older version must not become the newest again.
            kept_steps.clear()
            (self._directory / LINK_NAME).unlink(missing_ok=True)
        for step in sorted(self._list_removed_steps() - self._reported_steps):
            self._reported_steps.add(step)
            if self._report_withdrawal is not None:
                self._report_withdrawal(step)
        try:
            if self._vllm is not None and last_step >= 0:
                self._update_vllm(self._vllm, kept_steps)
        finally:
            # vLLM reads an adapter during a load, and again after it has evicted it from its cache.
            used_steps = set() if self._vllm is None else self._vllm.used_steps
            needed_steps = kept_steps | (used_steps - self._withdrawn_steps)
            obsolete_steps = state.created_steps - needed_steps
            _apply_to_each(self._delete_version, sorted(obsolete_steps))

    @cached_property
    def _poller(self) -> SitePoller[SiteVersions]:
        return self._client.create_version_poller(SITE_POLL_TIMEOUT_S)

    def _check_consortium(self) -> None:
        state, genesis_hash = self._state, self._client.get_genesis_hash()
        if state.genesis_hash not in ("", genesis_hash):
            raise ConfigurationError(
                f"{self._directory} follows the consortium with genesis {state.genesis_hash}; "
                "choose another output directory"
            )
        state.genesis_hash = genesis_hash

    def _list_removed_steps(self) -> set[int]:
        """Return the withdrawn steps that a serving engine may have loaded from the directory."""
        return {*self._state.created_steps, self._state.last_step} & self._withdrawn_steps

    def _update_withdrawals(self, sites: dict[str, SiteVersions]) -> None:
        """A rollback repeats weights under a step that the sites may no longer know."""
        state, store = self._state, self._client.get_step_store(self._state.genesis_hash)
        self._local_hashes = {
            step: self._local_hashes.get(step)
            or read_weights_hashes(self._directory / format_adapter_name(step))
            for step in {*state.created_steps, state.last_step}
        }
        lists = [site.versions for site in sites.values()]
        listed_hashes = {item.step: {item.weights_hash} for body in lists for item in body.data}
        known = [*self._local_hashes.items(), *(self._listed_hashes | listed_hashes).items()]
        self._listed_hashes = listed_hashes or self._listed_hashes
        withdrawn: set[int | str] = set()
        # The sites' lists must take effect without the store. Writing to it reports its failure.
        with suppress(StorageError):
            withdrawn.update(store.read_withdrawals())
        for body in lists:
            withdrawn.update(body.withdrawn_steps, body.withdrawn_hashes)
        # Release 0.6.0 names no hashes.
        withdrawn.update(*(hashes for step, hashes in known if step in withdrawn))
        withdrawn.update([step for step, hashes in known if hashes & withdrawn])
        self._withdrawn_steps.update(item for item in withdrawn if isinstance(item, int))
        # An interrupted delivery may have moved `latest`, and a withdrawn one is never repeated.
        latest_name = (self._directory / LINK_NAME).resolve().name
        for step in self._withdrawn_steps:
            if step > state.last_step and format_adapter_name(step) == latest_name:
                state.last_step = step
                self._store_state()
        if self._list_removed_steps() - state.withdrawn_steps:
            self._store_state()
        store.record_withdrawals(withdrawn)

    def _deliver_listed_versions(
        self, sites: dict[str, SiteVersions], min_step: int
    ) -> Iterator[int]:
        state = self._state
        # The first site that lists a step is asked for it first.
        listed = {
            item.step: (url, item.run)
            for url, site in reversed(sites.items())
            for item in site.versions.data
            if item.step not in self._withdrawn_steps
        }
        steps = sorted(step for step in listed if step > state.last_step)
        if steps and steps[-1] < min_step:
            raise SiteError(
                f"the sites' newest version is step {steps[-1]}, but you have seen step {min_step}"
            )
        self._has_reached_min_step = state.last_step >= min_step
        for step in steps[0 if state.last_step >= 0 else -1 :]:
            url, run = listed[step]
            if state.last_step >= 0 and self._should_wait_for_pending(sites, step):
                return
            # The engine that reads this directory has loaded one base model.
            if state.last_step >= 0 and run != state.run:
                raise ConfigurationError(
                    f"{self._directory} follows run {state.run}, and step {step} belongs to run "
                    f"{run}; start the serving engine on that run's base model, and follow "
                    "into another output directory"
                )
            state.run = run
            self._client.prefer_site(url)
            try:
                self._deliver_version(step)
            except (SiteError, ReadRefusedError):
                if not self._should_skip_step(sites, step, steps[-1]):
                    raise
            else:
                self._has_reached_min_step, self._failed_at = True, math.inf
                yield step

    def _should_skip_step(
        self, sites: dict[str, SiteVersions], step: int, newest_step: int
    ) -> bool:
        """A site whose disk is full lists old versions for good, and cannot export them."""
        if any(
            {step, newest_step} <= {item.step for item in site.versions.data}
            for site in sites.values()
        ):
            return False
        self._failed_at = min(self._failed_at, now := time.monotonic())
        return now - self._failed_at >= EXPORT_FAILURE_TIMEOUT_S

    def _should_wait_for_pending(self, sites: dict[str, SiteVersions], next_step: int) -> bool:
        """A site that was down fetches the newest version first, and then those before it."""
        now = time.monotonic()
        self._pending_times = {
            step: self._pending_times.get(step, now)
            for site in sites.values()
            for step in set(site.versions.pending_steps) - self._withdrawn_steps
            if step > self._state.last_step
        }
        return any(
            step < next_step and now < start_time + PENDING_VERSION_TIMEOUT_S
            for step, start_time in self._pending_times.items()
        )

    def _update_vllm(self, vllm: VllmServer, kept_steps: set[int]) -> None:
        last_step, loaded_steps = self._state.last_step, vllm.list_steps()

        def unload_step(step: int) -> None:
            vllm.unload_step(step)
            loaded_steps.remove(step)

        def load_newest_step() -> None:
            if last_step in kept_steps - loaded_steps:
                vllm.load_step(last_step)
                loaded_steps.add(last_step)

        def unload_old_steps() -> None:
            steps = sorted(s for s in loaded_steps - self._withdrawn_steps if s <= last_step)
            if kept_steps and last_step not in loaded_steps:
                # Until the newest step is loaded, the last `kept_count` others go on serving.
                del steps[-self._kept_count :]
            _apply_to_each(unload_step, [step for step in steps if step not in kept_steps])

        withdrawn_steps = sorted(loaded_steps & self._withdrawn_steps)
        actions = [partial(unload_step, step) for step in withdrawn_steps]
        _apply_to_each(operator.call, [*actions, load_newest_step, unload_old_steps])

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
        with lock_export_marker(path) as marker:
            if path.exists():
                if marker.exists() and step not in self._withdrawn_steps:
                    # It stays in `created_steps`, so that a later withdrawal removes it.
                    return
                path.rename(self._staging)
        shutil.rmtree(self._staging, ignore_errors=True)
        self._state.created_steps.remove(step)
        self._store_state()

    def _store_state(self) -> None:
        steps = self._list_removed_steps()
        state = msgspec.structs.replace(self._state, withdrawn_steps=steps)
        replace_file(self._state_path, msgspec.json.encode(state))
        self._state.withdrawn_steps = steps


def _apply_to_each(function: Callable[[Any], object], items: Iterable[object]) -> None:
    """Call `function` for every item, also after a failure, and then raise the first failure."""
    errors = []
    for item in items:
        try:
            function(item)
        except (ParallaxError, OSError) as error:
            errors.append(error)
    if errors:
        raise errors[0]


@contextmanager
def open_follower(
    client: Client,
    directory: Path,
    kept_count: int,
    add_files: Callable[[Path], None] | None = None,
    vllm: VllmServer | None = None,
    report_withdrawal: Callable[[int], None] | None = None,
) -> Iterator[Follower]:
    """Lock `directory`, because a second follower could move `latest` back.

    `report_withdrawal` gets each delivered step that is withdrawn, once `latest` does not name it.
    """
    (directory / WORK_DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    with (directory / WORK_DIRECTORY_NAME / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConfigurationError(f"another `export --follow` writes to {directory}") from None
        yield Follower(client, directory, kept_count, add_files, vllm, report_withdrawal)
