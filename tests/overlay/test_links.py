import asyncio
import random
import socket
import time
from collections import Counter
from datetime import timedelta

import pytest
from msgspec.structs import replace

from parallax_walk.errors import ConfigurationError
from parallax_walk.node.certificate_monitor import CertificateMonitor
from parallax_walk.overlay import link_messages, links, liveness
from parallax_walk.overlay.connection import Connection, ConnectionHandler
from parallax_walk.overlay.framing import (
    LINK_CHANNEL,
    MAX_FRAGMENT_SIZE,
    MAX_FRAME_SIZE,
    encode_fragment,
)
from parallax_walk.overlay.liveness import BASE_TIMEOUT_S
from parallax_walk.overlay.probe import probe_neighbor
from parallax_walk.overlay.tls import Credentials
from parallax_walk.testbed.link_network import Network
from parallax_walk.waiting import wait_until


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path, site_count=3)


async def verify_delivery(first, second):
    first.layer.send(1, b"request", 0)
    second.layer.send(0, b"reply", 3)
    await wait_until(lambda: (0, b"request") in second.frames and (1, b"reply") in first.frames)


def list_causes(caplog, event):
    return [record.fields["cause"] for record in caplog.records if record.msg == event]


def test_frames_arrive_intact_and_in_order_within_a_priority(network):
    generator = random.Random(1)
    sizes = [1, 100, 16380, MAX_FRAGMENT_SIZE - 1, MAX_FRAGMENT_SIZE, 262144]
    frames = [
        bytes([generator.choice([0, 1, 5, 31])]) + generator.randbytes(generator.choice(sizes))
        for _ in range(200)
    ] + [bytes(MAX_FRAME_SIZE)]

    async def scenario():
        first, second = await network.start_pair()
        for frame in frames:
            first.layer.send(1, frame, frame[0])
        await wait_until(lambda: len(second.frames) == len(frames))
        received = [frame for _, frame in second.frames]
        assert sorted(received, key=lambda frame: frame[0]) == sorted(
            frames, key=lambda frame: frame[0]
        )
        assert second.get_counter("bytes_received") > sum(map(len, frames))

    network.run_scenario(scenario)


@pytest.mark.parametrize("uplink_mbit_s", [None, 200])
def test_control_frame_overtakes_a_partly_sent_bulk_frame(network, uplink_mbit_s):
    async def scenario():
        network.edit_site(0, uplink_mbit_s=uplink_mbit_s)
        first, second = await network.start_pair()
        first.layer.send(1, bytes(8_000_000), 4)
        first.layer.send(1, b"vote", 0)
        await wait_until(lambda: len(second.frames) == 2)
        assert second.frames[0] == (0, b"vote")

    network.run_scenario(scenario)


def test_idle_link_writes_inside_send(network):
    async def scenario():
        first, second = await network.start_pair()
        first.layer.send(1, b"chunk", 4)
        # The event loop does not run here, so only a synchronous write reaches the peer's socket.
        deadline = time.monotonic() + 30
        while not second.layer._neighbors[0].link.connection.has_unread_bytes():
            assert time.monotonic() < deadline

    network.run_scenario(scenario)


def test_undeliverable_frames_are_counted(network):
    async def scenario():
        first, second = await network.start_pair()
        first.layer.send(2, b"link is down", 0)
        first.layer.send(99, b"no such site", 0)
        first.layer.send(1, bytes(MAX_FRAME_SIZE + 1), 0)
        first.layer.send(1, b"no such priority", 32)
        await verify_delivery(first, second)
        assert first.get_counter("frames_dropped_link_down") == 2
        assert first.get_counter("frames_dropped_invalid") == 2

    network.run_scenario(scenario)


def test_close_flushes_control_frames_and_the_peer_sees_the_link_go_down(network, monkeypatch):
    monkeypatch.setattr(links, "_CLOSE_TIMEOUT_S", 60)

    async def scenario():
        first, second = await network.start_pair()
        first.layer.send(1, bytes(3_000_000), 0)
        await first.layer.close()
        await wait_until(lambda: not second.is_up(0))
        assert second.frames == [(0, bytes(3_000_000))]
        assert second.get_counter("link_timeouts") == 0
        assert first.changes == [(1, True)]

    network.run_scenario(scenario)


def test_exception_in_on_frame_keeps_the_link(network):
    async def scenario():
        first, second = await network.start_pair()
        second.receive_frame = lambda *_: 1 / 0
        first.layer.send(1, b"frame", 0)
        await wait_until(lambda: second.get_counter("link_callback_errors"))
        del second.receive_frame
        await verify_delivery(first, second)
        assert second.changes == [(0, True)]

    network.run_scenario(scenario)


@pytest.mark.parametrize("site", [0, 1])
def test_either_site_can_be_outbound_only(network, site):
    async def scenario():
        network.edit_site(site, address=None)
        outbound = await network.start_site(site, listen_address=None)
        listener = await network.start_site(1 - site)
        await wait_until(lambda: outbound.is_up(1 - site) and listener.is_up(site))

    network.run_scenario(scenario)


@pytest.mark.parametrize("host", ["localhost", "[::1]"])
def test_host_names_and_ipv6(network, host):
    if host == "[::1]":
        try:
            socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        except OSError:
            pytest.skip("the host has no IPv6 loopback address")

    async def scenario():
        address = f"{host}:{network.ports[1]}"
        network.edit_site(0, address=None)
        network.edit_site(1, address=address)
        await verify_delivery(*await network.start_pair(listen_address=address))

    network.run_scenario(scenario)


def test_simultaneous_dials_yield_one_link_without_a_flap(tmp_path, monkeypatch):
    monkeypatch.setattr(links, "_SECONDARY_DIAL_DELAY_S", 0.01)
    network = Network(tmp_path, site_count=13)

    async def scenario():
        hub, *leaves = await asyncio.gather(*map(network.start_site, range(13)))
        await wait_until(lambda: all(leaf.is_up(0) for leaf in leaves))
        await wait_until(
            lambda: all(
                neighbor.dial_task.done()
                for endpoint in (hub, *leaves)
                for neighbor in endpoint.layer._neighbors.values()
            )
        )
        for leaf in leaves:
            leaf.layer.send(0, b"frame", 0)
        await wait_until(lambda: len(hub.frames) == 12)
        assert sorted(hub.changes) == [(site, True) for site in range(1, 13)]
        assert all(leaf.changes == [(0, True)] for leaf in leaves)

    network.run_scenario(scenario)


@pytest.mark.parametrize("site", [0, 1])
def test_restarted_peer_replaces_its_stale_connection(network, site):
    async def scenario():
        endpoints = await network.start_pair()
        survivor = endpoints[1 - site]
        # The old process keeps its socket open and never dials again, as after a power loss.
        endpoints[site].layer._is_running = False
        endpoints[site].layer._server.close()
        restarted = await network.start_site(site, listen_address=None)
        await wait_until(lambda: restarted.is_up(1 - site) and len(survivor.changes) == 3)
        assert survivor.changes == [(site, True), (site, False), (site, True)]
        assert survivor.get_counter("link_timeouts") == 0

    network.run_scenario(scenario)


def test_silent_cut_is_detected_and_the_link_returns(network):
    async def scenario():
        first, second, proxy = await network.start_proxied_pair()
        proxy.is_cut = True
        await wait_until(lambda: not first.is_up(1) and not second.is_up(0))
        assert first.get_counter("link_timeouts") == second.get_counter("link_timeouts") == 1
        proxy.is_cut = False
        await wait_until(lambda: first.is_up(1) and second.is_up(0))
        await verify_delivery(first, second)

    network.run_scenario(scenario)


def test_site_learns_that_its_outgoing_traffic_does_not_arrive(network, monkeypatch):
    monkeypatch.setattr(liveness, "BASE_TIMEOUT_S", 600)

    async def scenario():
        first, second = await network.start_pair()
        outages, connection = [], first.layer._neighbors[1].link.connection
        first.layer._on_outage_change = outages.append
        connection.pause_writing()
        await wait_until(lambda: outages[-1:] == [True])
        connection.resume_writing()
        await wait_until(lambda: outages[-1] is False)
        assert second.changes == [(0, True)]

    network.run_scenario(scenario)


def test_slow_handshake_outlasts_the_connect_timeout(network, monkeypatch):
    monkeypatch.setattr(links, "_SHORT_CONNECT_TIMEOUT_S", 0.2)

    async def scenario():
        network.edit_site(1, address=None)
        first = await network.start_site(0)
        # The kernel of a busy peer accepts a connection before its process reads from it.
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            second = await network.start_site(
                1, listen_address=None, neighbor_addresses={"s0": address}
            )
            await asyncio.sleep(1.0)
            await asyncio.get_running_loop().connect_accepted_socket(
                first.layer._accept_connection, listener.accept()[0]
            )
            await wait_until(lambda: first.is_up(1) and second.is_up(0))
        assert second.get_counter("connections_failed") == 0

    network.run_scenario(scenario)


def test_idle_link_survives_a_pause_of_the_process(network):
    async def scenario():
        first, second = await network.start_pair()
        time.sleep(BASE_TIMEOUT_S + 1)
        await asyncio.sleep(BASE_TIMEOUT_S + 1)
        assert (first.changes, second.changes) == ([(1, True)], [(0, True)])

    network.run_scenario(scenario)


def create_refused_manifest(network, defect):
    """Give site 1 the defect, and return the manifest for site 0."""
    manifest = network.manifest
    match defect:
        case "revoked":
            return replace(manifest, revoked_certificate_serials=(network.serials[1],))
        case "non_neighbor":
            return replace(manifest, links=manifest.links[1:])
        case "removed":
            network.edit_site(1, removed=True)
        case "old_key":
            network.edit_site(1, public_keys=(*manifest.sites[1].public_keys, bytes(32)))
        case "genesis":
            return replace(manifest, genesis=manifest.genesis.replace_fields(parent_hash=b"other"))
        case "expired":
            network.create_certificate(1, timedelta(hours=-1), network.keys[1])
        case "foreign_ca":
            network.create_certificate(1, key=network.keys[1], has_foreign_ca=True)
    edited, network.manifest = network.manifest, manifest
    return edited


@pytest.mark.parametrize(
    ("defect", "expected_cause"),
    [
        ("revoked", "is revoked"),
        ("non_neighbor", "not a neighbor"),
        ("removed", "not a neighbor"),
        ("old_key", "newest key"),
        ("genesis", "genesis hash"),
        ("expired", "expired"),
        ("foreign_ca", "TLS error"),
    ],
)
def test_refusal_is_logged_once_with_its_cause(network, caplog, defect, expected_cause):
    async def scenario():
        first = await network.start_site(0, create_refused_manifest(network, defect))
        second = await network.start_site(1, listen_address=None)
        await wait_until(lambda: first.get_counter("connections_refused") >= 3)
        assert not first.changes and not second.changes
        causes = list_causes(caplog, "connection_refused")
        assert any(expected_cause in cause for cause in causes)
        assert len(causes) <= 3
        result = await probe_neighbor(network.create_config(1), network.manifest, 1, 0, 60)
        assert (result.is_refused, result.is_revoked) == (True, defect == "revoked")
        assert not first.layer.revoked_serials
        assert expected_cause in result.error.lower() or expected_cause in result.error

    network.run_scenario(scenario)


@pytest.mark.parametrize("has_manifest", [False, True])
def test_site_learns_of_its_revocation_from_its_manifest_or_a_refusal(network, has_manifest):
    async def scenario():
        revoking = create_refused_manifest(network, "revoked")
        manifest = revoking if has_manifest else network.manifest
        site, monitor = await network.start_site(1), CertificateMonitor(network.create_config(1))
        assert monitor.get_revocation_error(network.manifest, site.layer.revoked_serials) is None
        if not has_manifest:
            await network.start_site(0, revoking)
            await wait_until(lambda: site.layer.revoked_serials)
        assert "site rekey" in monitor.get_revocation_error(manifest, site.layer.revoked_serials)
        network.create_certificate(1)
        await monitor.reload_files()
        assert monitor.get_revocation_error(manifest, site.layer.revoked_serials) is None

    network.run_scenario(scenario)


def test_other_wire_version_is_refused():
    hello = replace(link_messages.create_hello(b"genesis"), version=99)
    with pytest.raises(link_messages.LinkRefusedError, match="version 99"):
        link_messages.verify_hello(hello, b"genesis")


def test_address_of_another_neighbor_is_refused(network):
    async def scenario():
        await network.start_site(2)
        config = network.create_config(
            0, neighbor_addresses={"s1": f"127.0.0.1:{network.ports[2]}"}
        )
        result = await probe_neighbor(config, network.manifest, 0, 1, 60)
        assert "belongs to site s2" in result.error

    network.run_scenario(scenario)


@pytest.mark.parametrize("defect", ["revoked", "non_neighbor", "removed", "old_key"])
def test_manifest_update_closes_and_restores_a_link(network, defect):
    async def scenario():
        first, second = await network.start_pair()
        first.layer.update_manifest(create_refused_manifest(network, defect))
        assert not first.is_up(1)
        await wait_until(lambda: not second.is_up(0))
        first.layer.update_manifest(network.manifest)
        await wait_until(lambda: first.is_up(1) and second.is_up(0))
        await verify_delivery(first, second)

    network.run_scenario(scenario)


def test_rotated_key_is_loaded_without_a_restart(network):
    async def scenario():
        first, second = await network.start_pair()
        old_keys = network.manifest.sites[1].public_keys
        network.edit_site(1, public_keys=(*old_keys, network.create_certificate(1)))
        first.layer.update_manifest(network.manifest)
        await wait_until(lambda: len(first.changes) == len(second.changes) == 3)
        await verify_delivery(first, second)

    network.run_scenario(scenario)


def test_certificate_that_expires_closes_the_link(network, caplog):
    async def scenario():
        first, _ = await network.start_pair()
        link = first.layer._neighbors[1].link
        link.identity = link.identity._replace(expires_at=time.time() - 1)
        await wait_until(lambda: (1, False) in first.changes)
        assert any("has expired" in cause for cause in list_causes(caplog, "link_down"))

    caplog.set_level("INFO")
    network.run_scenario(scenario)


def test_changed_address_is_dialed(network):
    async def scenario():
        network.edit_site(1, address=None)
        correct_manifest = network.manifest
        first = await network.start_site(0)
        network.edit_site(0, address=f"127.0.0.1:{network.ports[2]}")
        second = await network.start_site(1)
        await wait_until(lambda: second.get_counter("connections_failed"))
        second.layer.update_manifest(correct_manifest)
        await wait_until(lambda: first.is_up(1) and second.is_up(0))

    network.run_scenario(scenario)


@pytest.mark.parametrize("site", [0, 1])
def test_probe_leaves_the_live_link_alone(network, site):
    async def scenario():
        first, second = await network.start_pair()
        config = network.create_config(site)
        result = await probe_neighbor(config, network.manifest, site, 1 - site, 60)
        assert result.error is None
        assert result.certificate_expires_at > time.time()
        await verify_delivery(first, second)
        assert (first.changes, second.changes) == ([(1, True)], [(0, True)])

    network.run_scenario(scenario)


def test_probe_reports_skew_and_an_unreachable_neighbor(network):
    async def scenario():
        config = network.create_config(1)
        result = await probe_neighbor(config, network.manifest, 1, 0, 60)
        assert "cannot connect" in result.error and not result.is_refused
        layer = (await network.start_site(0)).layer
        layer.create_hello = lambda _: replace(
            link_messages.create_hello(layer.genesis_hash), time=time.time() + 3600
        )
        result = await probe_neighbor(config, network.manifest, 1, 0, 60)
        assert result.clock_skew_s == pytest.approx(3600, abs=60)

    network.run_scenario(scenario)


@pytest.mark.parametrize(
    "fragments",
    [
        [b"\xff\xff\xff\xff"],
        [encode_fragment(LINK_CHANNEL, b"\xc1")],
        [encode_fragment(0, bytes(MAX_FRAGMENT_SIZE), is_final=False)] * 257,
    ],
    ids=["bad_header", "bad_link_message", "oversized_frame"],
)
def test_malformed_stream_closes_only_that_connection(network, fragments):
    async def scenario():
        first, second = await network.start_pair()
        for fragment in fragments:
            second.layer._neighbors[0].link.connection.write_fragment(fragment)
        await wait_until(lambda: len(first.changes) == len(second.changes) == 3)
        assert first.get_counter("link_protocol_errors") == 1
        await verify_delivery(first, second)
        assert first.frames == [(1, b"reply")]

    network.run_scenario(scenario)


def test_frame_before_the_hello_is_refused(network):
    async def scenario():
        first = await network.start_site(0)
        handler = ConnectionHandler()
        session = Credentials(network.create_config(1)).create_session(server_side=False)
        connection = Connection(session, handler, Counter())
        handler.handle_identity = lambda _: connection.write_fragment(encode_fragment(0, b"early"))
        loop = asyncio.get_running_loop()
        await loop.create_connection(lambda: connection, "127.0.0.1", network.ports[0])
        await wait_until(lambda: connection.is_closed and first.get_counter("connections_refused"))
        assert not first.frames and not first.changes

    network.run_scenario(scenario)


def test_idle_and_non_tls_connections_do_not_block_a_neighbor(network, monkeypatch):
    monkeypatch.setattr(links, "MAX_INBOUND_HANDSHAKE_COUNT", 4)

    async def scenario():
        network.edit_site(1, address=None)
        first = await network.start_site(0)
        streams = [await asyncio.open_connection("127.0.0.1", network.ports[0]) for _ in range(8)]
        streams[-1][1].write(b"GET / HTTP/1.1\r\n\r\n")
        await wait_until(lambda: first.get_counter("connections_refused") == 5)
        assert await streams[0][0].read() == b""
        second = await network.start_site(1)
        await wait_until(lambda: first.is_up(1) and second.is_up(0))
        for _, writer in streams:
            writer.close()

    network.run_scenario(scenario)


def test_configuration_errors_name_their_cause(network):
    async def scenario():
        with pytest.raises(ConfigurationError, match=r"missing\.crt"):
            await network.start_site(0, certificate_file=str(network.directory / "missing.crt"))
        await network.start_site(0)
        with pytest.raises(ConfigurationError, match="cannot listen on"):
            await network.start_site(0)

    network.run_scenario(scenario)


def test_corrected_uplink_applies_to_the_bytes_already_charged(network):
    async def scenario():
        network.edit_site(0, uplink_mbit_s=0.002)
        first, second = await network.start_pair()
        # This control frame is charged 240 s.
        first.layer.send(1, bytes(60_000), 0)
        first.layer.send(1, b"weights", 3)
        network.edit_site(0, uplink_mbit_s=20)
        first.layer.update_manifest(network.manifest)
        await wait_until(lambda: (0, b"weights") in second.frames)

    network.run_scenario(scenario)
