"""Status, health and the operator's endpoints."""

import asyncio

from aiohttp import web

from parallax_walk.config.manifest import Site
from parallax_walk.config.signed_manifest import MAX_SIGNED_MANIFEST_BYTES
from parallax_walk.serving.access_log import LOGGED_KEY
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.ledger_reader import LedgerReader
from parallax_walk.serving.responses import (
    ApiError,
    build_json_response,
    parse_natural_number,
    read_body,
)
from parallax_walk.serving.wire import MAX_LEDGER_PAGE_SIZE, LedgerItem


class AdminRoutes:
    def __init__(self, backend: NodeBackend, ledger: LedgerReader) -> None:
        self._backend = backend
        self._ledger = ledger

    async def get_status(self, request: web.Request) -> web.Response:
        await self._backend.reload_certificates()
        return build_json_response(self._backend.get_status())

    async def list_sites(self, request: web.Request) -> web.Response:
        return build_json_response(self._backend.list_sites())

    async def read_ledger(self, request: web.Request) -> web.Response:
        first_slot = parse_natural_number(request.query.get("first_slot", "0"), "first_slot")
        limit = parse_natural_number(request.query.get("limit", str(MAX_LEDGER_PAGE_SIZE)), "limit")
        if limit > MAX_LEDGER_PAGE_SIZE:
            message = f"limit is {limit}, above the maximum of {MAX_LEDGER_PAGE_SIZE}"
            raise ApiError(400, "invalid_request", message, "limit")
        records = await self._ledger.read_records(first_slot, limit)
        sites = self._backend.get_manifest().sites
        items = [
            LedgerItem(
                slot=record.slot,
                kind=record.kind,
                epoch=record.epoch,
                step=record.step,
                author=get_site_id(sites, record.author),
                hash=record.hash.hex(),
                parent_hash=record.parent_hash.hex(),
                weights_hash=record.weights_hash.hex(),
                record=record,
                fields=record.get_fields(),
            )
            for record in records
        ]
        return build_json_response(items)

    async def get_manifest(self, request: web.Request) -> web.Response:
        signed_manifest = self._backend.list_signed_manifests()[0]
        return web.Response(body=signed_manifest, content_type="application/octet-stream")

    async def list_manifests(self, request: web.Request) -> web.Response:
        return build_json_response(self._backend.list_signed_manifests())

    async def install_manifest(self, request: web.Request) -> web.Response:
        signed_manifest = await read_body(request, MAX_SIGNED_MANIFEST_BYTES)
        await request[LOGGED_KEY].write_ahead()
        await asyncio.shield(self._backend.install_manifest(signed_manifest))
        serial = request[LOGGED_KEY].record.manifest_serial = self._backend.get_manifest().serial
        return build_json_response({"serial": serial})

    async def plan_recovery(self, request: web.Request) -> web.Response:
        return build_json_response(await self._backend.plan_recovery())


def get_site_id(sites: tuple[Site, ...], site: int) -> str:
    """Return the id of `site`, which may have joined in a manifest that has not arrived yet."""
    return sites[site].site_id if site < len(sites) else f"#{site}"
