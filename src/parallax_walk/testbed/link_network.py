"""Link layers on loopback, with real certificates."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from datetime import timedelta
from pathlib import Path
from typing import Any

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from parallax_walk.admin import certificates
from parallax_walk.config.keys import encode_certificate, get_certificate_serial
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.overlay.links import LinkLayer
from parallax_walk.overlay.manifest_exchange import ManifestExchange
from parallax_walk.protocol.records import Voter, create_genesis_record
from parallax_walk.waiting import wait_until


class Endpoint:
    def __init__(self, config: NodeConfig, manifest: Manifest, site: int) -> None:
        self.frames: list[tuple[int, bytes]] = []
        self.changes: list[Any] = []
        self.signed_manifest = b"manifest"
        self.pushed_serial = 0
        self.received_manifests: list[bytes] = []
        self.layer = LinkLayer(
            config,
            manifest,
            site,
            lambda *event: self.receive_frame(*event),
            lambda *event: self.changes.append(event),
            ManifestExchange(
                site,
                lambda: self.signed_manifest,
                self.received_manifests.append,
                lambda: self.pushed_serial,
            ),
        )

    def receive_frame(self, neighbor: int, frame: bytes) -> None:
        self.frames.append((neighbor, frame))

    def is_up(self, neighbor: int) -> bool:
        return dict(self.changes).get(neighbor, False)

    def get_counter(self, name: str) -> int:
        return self.layer.get_counters()[name]


class SilentProxy:
    """Forwards to a port. A cut discards bytes and closes nothing."""

    def __init__(self, target_port: int) -> None:
        self.is_cut = False
        self._target_port = target_port
        self._writers: list[asyncio.StreamWriter] = []

    async def start(self) -> str:
        self._server = await asyncio.start_server(self._serve_connection, "127.0.0.1", 0)
        return f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    async def close(self) -> None:
        self._server.close()
        for writer in self._writers:
            writer.close()

    async def _serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, asyncio.CancelledError):
            self._writers.append(writer)
            target = await asyncio.open_connection("127.0.0.1", self._target_port)
            self._writers.append(target[1])
            await asyncio.gather(
                self._copy_stream(reader, target[1]), self._copy_stream(target[0], writer)
            )

    async def _copy_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        while data := await reader.read(65536):
            if not self.is_cut and not writer.is_closing():
                writer.write(data)
        if not self.is_cut:
            writer.close()


class Network:
    """Site 0 is linked to every other site."""

    def __init__(self, directory: Path, site_count: int = 2) -> None:
        self.directory = directory
        self.ports: list[int] = []
        self.keys: dict[int, Ed25519PrivateKey] = {}
        self.serials: dict[int, str] = {}
        self._resources: list[LinkLayer | SilentProxy] = []
        self._port_reservations: list[socket.socket] = []
        self._ca_key = Ed25519PrivateKey.generate()
        self._ca_certificate = certificates.create_ca_certificate(self._ca_key)
        (directory / "ca.crt").write_bytes(encode_certificate(self._ca_certificate))
        sites = []
        for site in range(site_count):
            self.ports.append(self._reserve_port())
            public_key = self.create_certificate(site)
            sites.append(Site(f"s{site}", "r", (public_key,), f"127.0.0.1:{self.ports[site]}"))
        self.manifest = Manifest(
            name="test",
            serial=1,
            genesis=create_genesis_record(b"nonce", b"weights", (Voter(0, 1),)),
            sites=tuple(sites),
            links=tuple(Link(0, site) for site in range(1, site_count)),
            model=ModelSpec("test", 1, ()),
            training=TrainingSettings(),
            walk=WalkSettings(),
        )

    def create_certificate(
        self,
        site: int,
        validity: timedelta = timedelta(days=1),
        key: Ed25519PrivateKey | None = None,
        has_foreign_ca: bool = False,
    ) -> bytes:
        key = self.keys[site] = key or Ed25519PrivateKey.generate()
        ca_key = Ed25519PrivateKey.generate() if has_foreign_ca else self._ca_key
        certificate = certificates.create_site_certificate(
            f"s{site}", key.public_key(), ca_key, self._ca_certificate, validity
        )
        (self.directory / f"{site}.key").write_bytes(certificates.encode_private_key(key))
        (self.directory / f"{site}.crt").write_bytes(encode_certificate(certificate))
        self.serials[site] = get_certificate_serial(certificate)
        return key.public_key().public_bytes_raw()

    def edit_site(self, site: int, **changes: Any) -> None:
        sites = list(self.manifest.sites)
        sites[site] = replace(sites[site], **changes)
        self.manifest = replace(self.manifest, sites=tuple(sites))

    def create_config(self, site: int, **changes: Any) -> NodeConfig:
        config = NodeConfig(
            f"s{site}",
            NotesConfig(),
            key_file=str(self.directory / f"{site}.key"),
            certificate_file=str(self.directory / f"{site}.crt"),
            ca_file=str(self.directory / "ca.crt"),
            listen_address=f"127.0.0.1:{self.ports[site]}",
        )
        return replace(config, **changes)

    async def start_site(
        self, site: int, manifest: Manifest | None = None, **changes: Any
    ) -> Endpoint:
        endpoint = Endpoint(self.create_config(site, **changes), manifest or self.manifest, site)
        self._resources.append(endpoint.layer)
        await endpoint.layer.start()
        return endpoint

    async def start_pair(self, **changes: Any) -> tuple[Endpoint, Endpoint]:
        """Start sites 0 and 1, with `changes` to the configuration of 1, and wait for the link."""
        first, second = await self.start_site(0), await self.start_site(1, **changes)
        await wait_until(lambda: first.is_up(1) and second.is_up(0))
        return first, second

    async def start_proxied_pair(self) -> tuple[Endpoint, Endpoint, SilentProxy]:
        self.edit_site(1, address=None)
        proxy = SilentProxy(self.ports[0])
        self._resources.append(proxy)
        addresses = {"s0": await proxy.start()}
        return *await self.start_pair(listen_address=None, neighbor_addresses=addresses), proxy

    def run_scenario(self, scenario: Callable[[], Awaitable[None]]) -> None:
        """Run the coroutine function on uvloop; fail if the loop saw an unhandled exception."""
        loop_errors = []

        async def run_and_close() -> None:
            asyncio.get_running_loop().set_exception_handler(
                lambda _, context: loop_errors.append(context)
            )
            try:
                await scenario()
            finally:
                await asyncio.gather(*(resource.close() for resource in self._resources))
                for reservation in self._port_reservations:
                    reservation.close()

        uvloop.run(run_and_close())
        assert not loop_errors

    def _reserve_port(self) -> int:
        # A bound socket keeps other tests off the port, and still lets a listener bind it.
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        self._port_reservations.append(reservation)
        return reservation.getsockname()[1]
