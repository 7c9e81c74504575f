"""A cluster of real node processes on this machine, with fault injection.

async with LocalCluster(create_scenario(site_count=8), directory) as cluster:
    await cluster.kill_node(cluster.resolve_targets(["@holder"])[0])
    await cluster.wait_for_event("regenerated")
"""

import asyncio
import math
import resource
import shutil
import signal
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, Self

import aiohttp
import msgspec

from parallax_walk.admin.authority import Authority
from parallax_walk.config.api_config import ApiConfig
from parallax_walk.config.loading import write_node_config
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import LookaheadDepth
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.status import NodeStatus
from parallax_walk.testbed.cluster.consortium import (
    create_notes_config,
    create_walk_settings,
    enrol_sites,
)
from parallax_walk.testbed.cluster.events import Event, EventLog
from parallax_walk.testbed.cluster.launcher import RUNTIME_DIRECTORY_NAME
from parallax_walk.testbed.cluster.network import DirectedLink, HostGroup, Network, format_address
from parallax_walk.testbed.cluster.processes import (
    ClusterError,
    NodeProcess,
    ProcessGroup,
)
from parallax_walk.testbed.cluster.targets import resolve_targets
from parallax_walk.testbed.scenario import Scenario, validate_scenario
from parallax_walk.waiting import wait_until

SITES_PER_FORK_SERVER = 100
START_TIMEOUT_S = 300.0
START_TIMEOUT_PER_SITE_S = 0.5
REPORTED_EVENT_COUNT = 20


@dataclass(frozen=True)
class ClusterOptions:
    walk_overrides: Mapping[str, Any] = field(default_factory=dict)
    lookahead_depth: LookaheadDepth = 0
    # Text to plant in every note.
    marker: str | None = None
    # Proxies unshaped links too, so that `cut_links` works without a fault in the scenario.
    proxy_all_links: bool = False
    edit_config: Callable[[NodeConfig], NodeConfig] = lambda config: config
    node_entry_point: str = "parallax_walk.node.main:run_node"
    # The module that runs `parallax worker`.
    fork_server_module: str = "parallax_walk"
    hosts: HostGroup = field(default_factory=HostGroup)
    # Starts from the keys and state already in the directory.
    is_enrolled: bool = False
    # Serves site i's API on 127.0.0.1 at this port plus i, instead of on the site's own address.
    first_api_port: int | None = None


class LocalCluster:
    """Entering the context returns once the walk has started. Leaving it kills every process."""

    manifest: Manifest
    network: Network
    process_group: ProcessGroup

    def __init__(
        self, scenario: Scenario, directory: Path, options: ClusterOptions | None = None
    ) -> None:
        validate_scenario(scenario)
        self.scenario = scenario
        self.directory = Path(directory).resolve()
        self.options = options or ClusterOptions()
        self.site_ids = [site.id for site in scenario.sites]
        self.log = EventLog()
        self.events = self.log.events
        self.nodes: dict[str, NodeProcess] = {}
        # Serializes the changes to one site's process and files.
        self.site_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # Increases whenever a site's process starts or ends.
        self.change_counts: Counter[str] = Counter()
        self._walk_settings = create_walk_settings(scenario, self.options.walk_overrides)
        self._signaled_pids: set[int] = set()
        self._full_disks: set[str] = set()
        self._is_running = False

    async def __aenter__(self) -> Self:
        try:
            await self.start_nodes()
            await self.wait_for_walk()
        except BaseException:
            await self.stop_nodes()
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.stop_nodes()

    async def start_nodes(self) -> None:
        """Enrol the sites, then start the proxies, the fork servers and this host's nodes."""
        self.network = Network(self.scenario, self.options.hosts, self.options.proxy_all_links)
        self.process_group = ProcessGroup(self.options.node_entry_point)
        # A Unix socket's path is limited to 107 bytes, which `directory` may exceed.
        self._runtime_directory = Path(tempfile.mkdtemp(prefix="parallax-"))
        self._is_running = True
        if self.options.is_enrolled:
            self.manifest = Authority(self.directory / "authority").load_manifest()
        else:
            self.manifest = await asyncio.to_thread(
                enrol_sites,
                self.scenario,
                self.directory,
                self._walk_settings,
                self.options.lookahead_depth,
            )
        sockets = self._start_fork_servers()
        await self.network.start_proxies(
            self.process_group, self._runtime_directory, partial(self.log.append_line, "proxy")
        )
        local_site_ids = set(self.network.local_site_ids)
        for index, site_id in enumerate(self.site_ids):
            if site_id in local_site_ids:
                self._write_config(index, sockets[index % len(sockets)])
        await self.wait_until(
            lambda: all(path.exists() for path in sockets), "the fork servers", START_TIMEOUT_S
        )
        await asyncio.gather(*map(self.start_node, self.network.local_site_ids))

    async def wait_for_walk(self) -> None:
        def has_started() -> bool:
            for site_id, node in self.nodes.items():
                if node.exit_code.done():
                    raise self._create_error(f"node {site_id} exited before the walk started")
            return self.log.start_time is not None

        timeout_s = START_TIMEOUT_S + START_TIMEOUT_PER_SITE_S * len(self.site_ids)
        await self.wait_until(has_started, "the walk to start", timeout_s)

    async def stop_nodes(self) -> None:
        """Kill all processes. The state directories and `events` remain."""
        if self._is_running:
            self._is_running = False
            await self.process_group.kill_all()
            self.network.release_addresses()
            shutil.rmtree(self._runtime_directory)

    def get_site_directory(self, site_id: str) -> Path:
        return self.directory / "sites" / site_id

    def get_state_directory(self, site_id: str) -> Path:
        return self.get_site_directory(site_id) / "state"

    def get_config_path(self, site_id: str) -> Path:
        return self.get_site_directory(site_id) / "node.toml"

    def get_api_url(self, site_id: str) -> str:
        return f"http://{self._get_api_address(site_id)}"

    async def get_status(self, site_id: str) -> NodeStatus:
        url = f"{self.get_api_url(site_id)}/admin/status"
        async with aiohttp.request("GET", url, raise_for_status=True) as response:
            return msgspec.json.decode(await response.read(), type=NodeStatus)

    def check_services(self) -> None:
        """Raise if the launcher, a proxy or a fork server has exited."""
        try:
            self.process_group.check_services()
        except ClusterError as error:
            raise self._create_error(str(error)) from None

    async def wait_until(
        self, condition: Callable[[], bool], description: str, timeout_s: float = 120.0
    ) -> None:
        """Raise ClusterError, with the latest output, on a timeout or if a service exits."""

        def check_condition() -> bool:
            if condition():
                return True
            self.check_services()
            return False

        try:
            await wait_until(check_condition, timeout_s)
        except TimeoutError:
            message = f"timed out after {timeout_s} s waiting for {description}"
            raise self._create_error(message) from None

    async def wait_for_event(
        self,
        name: str,
        predicate: Callable[[Event], bool] = lambda event: True,
        timeout_s: float = 120.0,
        start_index: int = 0,
    ) -> Event:
        """Return the first matching event at or after `events[start_index]`."""
        index = start_index

        def find_event() -> bool:
            nonlocal index
            while index < len(self.events):
                if self.events[index]["event"] == name and predicate(self.events[index]):
                    return True
                index += 1
            return False

        await self.wait_until(find_event, f"a {name} event", timeout_s)
        return self.events[index]

    def resolve_targets(self, targets: Iterable[str], quorum: Sequence[str] = ()) -> list[str]:
        return resolve_targets(self.scenario, self.log, targets, quorum)

    def is_node_running(self, site_id: str) -> bool:
        return site_id in self.nodes and not self.nodes[site_id].exit_code.done()

    async def start_node(self, site_id: str) -> None:
        if self.is_node_running(site_id):
            raise ClusterError(f"node {site_id} is already running")
        self.change_counts[site_id] += 1
        node = self.nodes[site_id] = await self.process_group.start_node(
            self.get_config_path(site_id), partial(self.log.append_line, site_id)
        )
        node.exit_code.add_done_callback(lambda _: self._log_exit(site_id, node))
        if site_id in self._full_disks:
            self.set_disk_full(site_id, True)

    async def ensure_running(self, site_id: str) -> None:
        async with self.site_locks[site_id]:
            if not self.is_node_running(site_id):
                await self.start_node(site_id)

    async def kill_node(self, site_id: str, edit_files: Callable[[], None] | None = None) -> None:
        """Send SIGKILL. `edit_files` runs in a thread before the node can be started again."""
        await self._end_node(site_id, signal.SIGKILL, edit_files)

    async def terminate_node(
        self, site_id: str, edit_files: Callable[[], None] | None = None
    ) -> int:
        """Like `kill_node`, but send SIGTERM and return the exit code."""
        return await self._end_node(site_id, signal.SIGTERM, edit_files)

    def pause_node(self, site_id: str) -> None:
        self.nodes[site_id].send_signal(signal.SIGSTOP)

    def resume_node(self, site_id: str) -> None:
        self.nodes[site_id].send_signal(signal.SIGCONT)

    def wipe_state(self, site_id: str) -> None:
        directory = self.get_state_directory(site_id)
        _remove_directory(directory)
        directory.mkdir()

    def reboot_machine(self, site_id: str) -> None:
        """Clear the volatile storage of a stopped site, as a power loss does."""
        if (directory := self.get_site_directory(site_id) / RUNTIME_DIRECTORY_NAME).exists():
            _remove_directory(directory)

    def restore_state(self, site_id: str, snapshot_directory: Path) -> None:
        _remove_directory(self.get_state_directory(site_id))
        snapshot_directory.rename(self.get_state_directory(site_id))

    def set_disk_full(self, site_id: str, is_full: bool) -> None:
        """Make every file write of the node fail, through a file size limit of zero."""
        if is_full:
            self._full_disks.add(site_id)
        else:
            self._full_disks.discard(site_id)
        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
        if self.is_node_running(site_id):
            with suppress(ProcessLookupError):
                limits = 0 if is_full else soft_limit, hard_limit
                resource.prlimit(self.nodes[site_id].pid, resource.RLIMIT_FSIZE, limits)

    def get_partition_links(
        self, site_ids: Iterable[str], one_way: bool = False
    ) -> list[DirectedLink]:
        """Return the directed links to cut so that `site_ids` are isolated, or cannot send."""
        inside = set(site_ids)
        return [
            (a, b)
            for link in self.scenario.links
            for a, b in ((link.a, link.b), (link.b, link.a))
            if (a in inside) != (b in inside) and (a in inside or not one_way)
        ]

    def cut_links(self, links: Iterable[DirectedLink]) -> None:
        self.network.change_cut_counts(links, 1)

    def heal_links(self, links: Iterable[DirectedLink]) -> None:
        self.network.change_cut_counts(links, -1)

    def _get_api_address(self, site_id: str) -> str:
        if self.options.first_api_port is None:
            return format_address(self.network.get_api_address(site_id))
        return f"127.0.0.1:{self.options.first_api_port + self.site_ids.index(site_id)}"

    async def _end_node(
        self, site_id: str, signal_number: int, edit_files: Callable[[], None] | None
    ) -> int:
        async with self.site_locks[site_id]:
            node = self.nodes[site_id]
            self.change_counts[site_id] += 1
            self._signaled_pids.add(node.pid)
            node.send_signal(signal_number)
            exit_code = await asyncio.shield(node.exit_code)
            if edit_files is not None:
                await asyncio.to_thread(edit_files)
            return exit_code

    def _log_exit(self, site_id: str, node: NodeProcess) -> None:
        if self._is_running and node.pid not in self._signaled_pids:
            event = {"time": time.time(), "event": "node_crashed", "site": site_id}
            self.log.append_event(event | {"exit_code": node.exit_code.result()})
        self._signaled_pids.discard(node.pid)

    def _create_error(self, message: str) -> ClusterError:
        problems = [e for e in self.events if str(e.get("level")).lower() != "info"]
        lines = [
            f"{event['site']}: {event.get('text') or event}"
            for event in (problems or self.events)[-REPORTED_EVENT_COUNT:]
        ]
        return ClusterError("\n".join([f"{message}; latest output:", *lines]))

    def _start_fork_servers(self) -> list[Path]:
        server_count = math.ceil(len(self.network.local_site_ids) / SITES_PER_FORK_SERVER)
        sockets = [self._runtime_directory / f"fork-{index}.sock" for index in range(server_count)]
        manifest_path = Authority(self.directory / "authority").manifest_file
        for path in sockets:
            self.process_group.start_service(
                path.stem,
                self.options.fork_server_module,
                ["worker", f"--socket={path}", f"--manifest={manifest_path}"],
                partial(self.log.append_line, path.stem),
            )
        return sockets

    def _write_config(self, site_index: int, fork_server_socket: Path) -> None:
        site = self.scenario.sites[site_index]
        config = NodeConfig(
            site_id=site.id,
            notes=create_notes_config(self.scenario, site_index, self.options.marker),
            listen_address=format_address(self.network.get_peer_address(site.id)),
            neighbor_addresses=self.network.neighbor_addresses[site.id],
            api=ApiConfig(listen_address=self._get_api_address(site.id)),
            worker=WorkerConfig(
                fork_server_socket=str(fork_server_socket),
                min_visit_s=self.scenario.get_visit_s(site),
                device="cpu",
            ),
        )
        write_node_config(self.get_config_path(site.id), self.options.edit_config(config))


def _remove_directory(directory: Path) -> None:
    """Rename first, since the worker of a killed node may still write its copy of the budget."""
    shutil.rmtree(directory.rename(directory.with_suffix(".removed")))
