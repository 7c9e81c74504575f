"""The harness's side of the process group that holds the nodes, proxies and fork servers."""

import asyncio
import os
import resource
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from parallax_walk.errors import ParallaxError
from parallax_walk.testbed.cluster import launcher
from parallax_walk.waiting import wait_until

# Hundreds of processes share the cores, and a thread pool does not survive a fork.
SINGLE_THREAD_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "TOKENIZERS_PARALLELISM": "false",
}
# A worker is forked for each visit. With huge pages for torch's tensors it takes 15% less CPU time.
HUGE_PAGE_ENVIRONMENT = {"THP_MEM_ALLOC_ENABLE": "1"}
# On a saturated machine, other sites' training would suspend a node until its links time out.
# The increments apply only as root, and leave the forked trainers at the harness's priority.
NICE_INCREMENTS = {"launcher": -10, "fork": -6}
PIPE_READ_SIZE = 1 << 16


class ClusterError(ParallaxError):
    """The testbed could not start or control a cluster."""


@dataclass(frozen=True)
class NodeProcess:
    pid: int
    exit_code: asyncio.Future[int]

    def send_signal(self, signal_number: int) -> None:
        if not self.exit_code.done():
            with suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)


class ProcessGroup:
    """Every member is killed by `kill_all`, or by the launcher if the harness dies."""

    def __init__(self, node_entry_point: str) -> None:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._loop = asyncio.get_running_loop()
        self._services: dict[str, subprocess.Popen[bytes]] = {}
        self._nodes: dict[int, NodeProcess] = {}
        self._pending_starts: deque[asyncio.Future[NodeProcess]] = deque()
        self._start_limit = asyncio.Semaphore(16)
        self._open_pipes: set[int] = set()
        self.group_id = 0
        self._control, launcher_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with launcher_end:
            self.group_id = self.start_service(
                "launcher", launcher.__name__, [node_entry_point], stdin=launcher_end.fileno()
            )
        self._loop.add_reader(self._control, self._receive_notification)

    def start_service(
        self,
        name: str,
        module: str,
        arguments: list[str],
        handle_line: Callable[[bytes], None] | None = None,
        stdin: int = subprocess.DEVNULL,
    ) -> int:
        """Run a module in the group, pass its output to `handle_line`, and return its pid."""
        output = self._create_pipe(handle_line) if handle_line else None
        process = subprocess.Popen(
            [sys.executable, "-m", module, *arguments],
            stdin=stdin,
            stdout=output,
            stderr=output,
            process_group=self.group_id,
            env=os.environ | SINGLE_THREAD_ENVIRONMENT | HUGE_PAGE_ENVIRONMENT,
        )
        if output is not None:
            os.close(output)
        if increment := NICE_INCREMENTS.get(name.split("-")[0]):
            with suppress(OSError):
                os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + increment)
        self._services[name] = process
        return process.pid

    def get_service_pids(self) -> dict[str, int]:
        return {name: process.pid for name, process in self._services.items()}

    def check_services(self) -> None:
        for name, process in self._services.items():
            if process.poll() is not None:
                raise ClusterError(f"the {name} process exited with code {process.returncode}")

    async def start_node(
        self, config_path: Path, handle_line: Callable[[bytes], None]
    ) -> NodeProcess:
        async with self._start_limit:
            self.check_services()
            output = self._create_pipe(handle_line)
            socket.send_fds(self._control, [os.fsencode(config_path)], [output])
            os.close(output)
            started = self._loop.create_future()
            self._pending_starts.append(started)
            return await started

    def list_members(self) -> list[psutil.Process]:
        members = []
        for pid in psutil.pids():
            with suppress(OSError, psutil.Error):
                if os.getpgid(pid) == self.group_id:
                    process = psutil.Process(pid)
                    if process.status() != psutil.STATUS_ZOMBIE:
                        members.append(process)
        return members

    async def kill_all(self) -> None:
        self._loop.remove_reader(self._control)
        with suppress(ProcessLookupError):
            os.killpg(self.group_id, signal.SIGKILL)
        self._control.close()
        for node in self._nodes.values():
            node.exit_code.set_result(-signal.SIGKILL)
        self._nodes.clear()
        await wait_until(lambda: not self.list_members())
        for process in self._services.values():
            process.wait()
        await wait_until(lambda: not self._open_pipes)

    def _receive_notification(self) -> None:
        message = b""
        with suppress(ConnectionError):
            message = self._control.recv(launcher.MAX_MESSAGE_SIZE)
        if not message:
            self._loop.remove_reader(self._control)
            for started in self._pending_starts:
                if not started.done():
                    started.set_exception(ClusterError("the launcher process exited"))
            return
        notification = msgspec.json.decode(message, type=launcher.Notification)
        if notification.exit_code is not None:
            self._nodes.pop(notification.pid).exit_code.set_result(notification.exit_code)
            return
        node = NodeProcess(notification.pid, self._loop.create_future())
        self._nodes[node.pid] = node
        started = self._pending_starts.popleft()
        if not started.done():
            started.set_result(node)

    def _create_pipe(self, handle_line: Callable[[bytes], None]) -> int:
        """Return the write end of a pipe whose lines go to `handle_line`."""
        read_end, write_end = os.pipe()
        incomplete_line = b""

        def read_lines() -> None:
            nonlocal incomplete_line
            data = os.read(read_end, PIPE_READ_SIZE)
            if not data:
                self._loop.remove_reader(read_end)
                self._open_pipes.remove(read_end)
                os.close(read_end)
            *lines, incomplete_line = (incomplete_line + (data or b"\n")).split(b"\n")
            for line in filter(None, lines):
                handle_line(line)

        self._open_pipes.add(read_end)
        self._loop.add_reader(read_end, read_lines)
        return write_end
