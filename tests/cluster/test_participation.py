"""What a hospital decides in its own node.toml, on real node processes."""

import asyncio
import base64
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.participation import ParticipationConfig
from tests.admin.test_live_operations import OperatedCluster
from tests.admin.test_manifest_conflicts import restart_node


async def reconfigure_node(cluster, site_id, **settings):
    await cluster.terminate_node(site_id)
    path = cluster.get_config_path(site_id)
    write_node_config(path, replace(load_node_config(path), **settings))
    return await restart_node(cluster, site_id)


async def wait_for_round(cluster, site_ids):
    """Return the sites that start a visit while each of `site_ids` trains twice."""
    start_index = len(cluster.events)
    for site_id in 2 * site_ids:
        await cluster.wait_for_update(site_id)
    events = cluster.events[start_index:]
    return {event["site"] for event in events if event["event"] == "visit_started"}


def test_sites_that_decline_to_train_still_vote(tmp_path):
    async def run():
        async with OperatedCluster(tmp_path, site_count=5) as cluster:
            start = datetime.now(UTC) + timedelta(hours=2)
            window = f"{start:%H:%M}-{start + timedelta(hours=1):%H:%M}"
            relay = ParticipationConfig(trains=False)
            closed = ParticipationConfig(training_hours=(window,), time_zone="UTC")
            strict = ParticipationConfig(requires_privacy=True)
            status = await reconfigure_node(
                cluster, "s002", participation=relay, notes=NotesConfig()
            )
            assert ("only relays" in status.training_idle_reason, status.trainer_error) == (
                True,
                None,
            )
            status = await reconfigure_node(cluster, "s003", participation=closed)
            assert window in status.training_idle_reason
            status = await reconfigure_node(cluster, "s004", participation=strict)
            assert "requires_privacy = false" in status.trainer_error
            # A quorum of five sites is four.
            assert await wait_for_round(cluster, ["s000", "s001"]) == {"s000", "s001"}
            await cluster.check_ledgers()

    asyncio.run(run())


def test_links_pass_through_a_proxy_that_sees_only_tls(tmp_path):
    requests, first_bytes = [], []

    async def relay_bytes(reader, writer):
        with suppress(OSError):
            while data := await reader.read(65536):
                writer.write(data)
        writer.close()

    async def serve_tunnel(reader, writer):
        request = await reader.readuntil(b"\r\n\r\n")
        requests.append(request)
        host, port = request.split()[1].decode().split(":")
        peer_reader, peer_writer = await asyncio.open_connection(host, port)
        writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
        first_bytes.append(await reader.readexactly(2))
        peer_writer.write(first_bytes[-1])
        await asyncio.gather(relay_bytes(reader, peer_writer), relay_bytes(peer_reader, writer))

    async def run():
        proxy = await asyncio.start_server(serve_tunnel, "127.0.0.1")
        proxy_url = f"http://site:p%40ss@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        async with OperatedCluster(tmp_path, site_count=5) as cluster:
            await reconfigure_node(cluster, "s004", listen_address=None, proxy_url=proxy_url)
            await cluster.wait_for_update("s004")
            assert "p%40ss" not in str(cluster.events)
        proxy.close()

    asyncio.run(run())
    assert requests and all(base64.b64encode(b"site:p@ss") in request for request in requests)
    assert set(first_bytes) == {b"\x16\x03"}
