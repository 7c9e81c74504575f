"""Assigns addresses to a scenario's sites and puts proxies on the links that need them."""

import math
import os
import random
import socket
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from parallax_walk.testbed.cluster.processes import ClusterError, ProcessGroup
from parallax_walk.testbed.scenario import NETWORK_FAULT_KINDS, Scenario, ScenarioLink
from parallax_walk.testbed.shaping import proxy
from parallax_walk.testbed.shaping.plan import Address, ChannelTable, Direction, Plan, Route
from parallax_walk.waiting import wait_until

# Every site has its own loopback address, and all ports lie below the ephemeral range.
SUBNET_LOCK_PORT = 17399
PEER_PORT = 17400
API_PORT = 17401
FIRST_PROXY_PORT = 17410
LINKS_PER_PROXY_WORKER = 30
MAX_LINKS_PER_PROXY_WORKER = 600

DirectedLink = tuple[str, str]


@dataclass(frozen=True)
class HostGroup:
    """The machines that share a scenario. `addresses[index]` is this one.

    If there are several, the first one runs the readers and no site.
    """

    addresses: tuple[str, ...] = ("127.0.0.1",)
    index: int = 0
    first_port: int = 10_000


def assign_hosts(scenario: Scenario, host_count: int) -> dict[str, int]:
    """Return each site's host index. Sites of one region share hosts, as their links do."""
    sites = sorted(scenario.sites, key=lambda site: site.region)
    first_host = int(host_count > 1)
    return {
        site.id: first_host + index * (host_count - first_host) // len(sites)
        for index, site in enumerate(sites)
    }


def reserve_subnet() -> tuple[int, socket.socket]:
    """Return an unused N for 127.N.0.0/16, and the socket that reserves it while it is open."""
    for subnet in random.sample(range(16, 255), 255 - 16):
        try:
            return subnet, socket.create_server((f"127.{subnet}.0.1", SUBNET_LOCK_PORT))
        except OSError:
            continue
    raise ClusterError(f"cannot bind port {SUBNET_LOCK_PORT} on any address 127.N.0.1")


def format_address(address: Address) -> str:
    return f"{address[0]}:{address[1]}"


class Network:
    def __init__(self, scenario: Scenario, hosts: HostGroup, proxy_all_links: bool) -> None:
        self._hosts = hosts
        self._host_indexes = assign_hosts(scenario, len(hosts.addresses))
        self.local_site_ids = [site.id for site in scenario.sites if self._is_local(site.id)]
        subnet, self._subnet_lock = reserve_subnet()
        self._site_hosts = {
            site.id: f"127.{subnet}.{index // 250}.{index % 250 + 1}"
            for index, site in enumerate(scenario.sites)
        }
        self.neighbor_addresses: dict[str, dict[str, str]] = {s.id: {} for s in scenario.sites}
        self.channels: dict[DirectedLink, int] = {}
        self._rates_mbit_s: list[float] = []
        self._uplinks = {s.id: self._add_bottleneck(s.uplink_mbit_s) for s in scenario.sites}
        self._downlinks = {s.id: self._add_bottleneck(s.uplink_mbit_s) for s in scenario.sites}
        self._next_ports = [hosts.first_port] * len(hosts.addresses)
        self._routes_by_link: list[list[Route]] = []
        self._table: ChannelTable | None = None
        self.has_direct_links = False
        proxy_all_links |= any(fault.kind in NETWORK_FAULT_KINDS for fault in scenario.faults)
        for link in scenario.links:
            is_capped = link.mbit_s or self._uplinks[link.a] or self._uplinks[link.b]
            if proxy_all_links or is_capped or link.rtt_ms or len(hosts.addresses) > 1:
                self._add_proxied_link(link)
            else:
                self.has_direct_links = True
                for a, b in ((link.a, link.b), (link.b, link.a)):
                    self.neighbor_addresses[a][b] = format_address(self.get_peer_address(b))
        if len(hosts.addresses) > 1:
            self._add_api_routes()

    def get_peer_address(self, site_id: str) -> Address:
        return self._site_hosts[site_id], PEER_PORT

    def get_api_address(self, site_id: str) -> Address:
        return self._site_hosts[site_id], API_PORT

    async def start_proxies(
        self, group: ProcessGroup, directory: Path, handle_line: Callable[[bytes], None]
    ) -> None:
        self._table = ChannelTable.create(directory / "channels.bin", len(self.channels) + 1)
        link_count = len(self._routes_by_link)
        if not link_count:
            return
        worker_count = max(
            min(link_count // LINKS_PER_PROXY_WORKER, len(os.sched_getaffinity(0)) // 4),
            link_count // MAX_LINKS_PER_PROXY_WORKER + 1,
        )
        routes_by_worker = [
            [route for routes in self._routes_by_link[index::worker_count] for route in routes]
            for index in range(worker_count)
        ]
        plan_path = directory / "proxies.json"
        plan_path.write_bytes(msgspec.json.encode(Plan(self._rates_mbit_s, routes_by_worker)))
        ready_lines: list[bytes] = []
        group.start_service(
            "proxy",
            proxy.__name__,
            [str(plan_path), str(directory / "channels.bin")],
            lambda line: ready_lines.append(line) if line == b"ready" else handle_line(line),
        )

        def is_listening() -> bool:
            group.check_services()
            return len(ready_lines) >= worker_count

        await wait_until(is_listening, math.inf)

    def change_cut_counts(self, links: Iterable[DirectedLink], increment: int) -> None:
        for link in links:
            if self._table is None or link not in self.channels:
                raise ClusterError(f"link {link} has no proxy; set proxy_all_links to cut it")
            self._table.cut_counts[self.channels[link]] += increment

    def get_byte_count(self) -> int:
        """Return the bytes that this host's sites have sent over proxied links."""
        return sum(self._table.byte_counts) if self._table else 0

    def release_addresses(self) -> None:
        self._subnet_lock.close()

    def _is_local(self, site_id: str) -> bool:
        return self._host_indexes[site_id] == self._hosts.index

    def _add_bottleneck(self, rate_mbit_s: float | None) -> tuple[int, ...]:
        if rate_mbit_s is None:
            return ()
        self._rates_mbit_s.append(rate_mbit_s)
        return (len(self._rates_mbit_s) - 1,)

    def _create_direction(self, link: ScenarioLink, sender: str, receiver: str) -> Direction:
        """Return this host's part of a link.

        Between hosts, the sender's host applies the uplink, the link rate and the delay, and the
        receiver's host applies the downlink.
        """
        channel = self.channels[sender, receiver] = len(self.channels)
        downlink = self._downlinks[receiver] if self._is_local(receiver) else ()
        if not self._is_local(sender):
            return Direction(channel, downlink, is_counted=False)
        bottlenecks = self._uplinks[sender] + self._add_bottleneck(link.mbit_s) + downlink
        return Direction(channel, bottlenecks, link.rtt_ms / 2000)

    def _allocate_ingress_address(self, site_id: str) -> Address:
        """Return a new address on the site's host. All hosts allocate in the same order."""
        host_index = self._host_indexes[site_id]
        self._next_ports[host_index] += 1
        return self._hosts.addresses[host_index], self._next_ports[host_index] - 1

    def _add_api_routes(self) -> None:
        """Make every site's API reachable from the first host, at its loopback address."""
        unshaped = Direction(len(self.channels), is_counted=False)
        for site_id in self._site_hosts:
            addresses = self._allocate_ingress_address(site_id), self.get_api_address(site_id)
            if self._is_local(site_id):
                self._routes_by_link.append([Route(*addresses, unshaped, unshaped)])
            elif self._hosts.index == 0:
                self._routes_by_link.append([Route(*addresses[::-1], unshaped, unshaped)])

    def _add_proxied_link(self, link: ScenarioLink) -> None:
        pairs = ((link.a, link.b), (link.b, link.a))
        directions = {pair: self._create_direction(link, *pair) for pair in pairs}
        routes = []
        for dialer, target in pairs:
            forward, backward = directions[dialer, target], directions[target, dialer]
            addresses = self.neighbor_addresses[dialer]
            listen_address = self._site_hosts[dialer], FIRST_PROXY_PORT + len(addresses)
            addresses[target] = format_address(listen_address)
            next_address = self.get_peer_address(target)
            if self._host_indexes[dialer] != self._host_indexes[target]:
                ingress_address = self._allocate_ingress_address(target)
                if self._is_local(target):
                    routes.append(Route(ingress_address, next_address, forward, backward))
                next_address = ingress_address
            if self._is_local(dialer):
                routes.append(Route(listen_address, next_address, forward, backward))
        if routes:
            self._routes_by_link.append(routes)
