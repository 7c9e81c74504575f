"""The dashboard's page, its assets and the data that it polls."""

from importlib.resources import files

from aiohttp import web

from parallax_walk.engine.versions.governance import list_withdrawn_steps
from parallax_walk.serving.access import Authenticator
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.connections import get_connection
from parallax_walk.serving.ledger_summary import LastVisit, LedgerEvent, LedgerSummarizer
from parallax_walk.serving.record_ages import RecordAges
from parallax_walk.serving.responses import ApiError, build_json_response

STATIC_DIRECTORY = files(__package__) / "static"
PAGE_TYPE = "text/html; charset=utf-8"
CONTENT_TYPES = {"css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}


class DashboardRoutes:
    def __init__(
        self,
        backend: NodeBackend,
        authenticator: Authenticator,
        summarizer: LedgerSummarizer,
        ages: RecordAges,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._summarizer = summarizer
        self._ages = ages
        # Read once, because a request must not make the event loop wait for a disk.
        self._assets = {asset.name: asset.read_bytes() for asset in STATIC_DIRECTORY.iterdir()}

    async def get_page(self, request: web.Request) -> web.Response:
        return web.Response(body=self._assets["index.html"], headers={"Content-Type": PAGE_TYPE})

    def build_refusal(self, error: ApiError) -> web.Response:
        """The page holds no data, so it is also the body that asks for a key or names a limit."""
        response = error.build_response()
        if error.status in (401, 429):
            response.body, response.headers["Content-Type"] = self._assets["index.html"], PAGE_TYPE
        return response

    async def get_asset(self, request: web.Request) -> web.Response:
        name, suffix = request.match_info["name"], request.match_info["suffix"]
        asset = self._assets.get(f"{name}.{suffix}")
        if asset is None:
            raise web.HTTPNotFound
        return web.Response(body=asset, content_type=CONTENT_TYPES[suffix])

    async def get_topology(self, request: web.Request) -> web.Response:
        manifest = self._backend.get_manifest()
        privacy = manifest.training.privacy
        return build_json_response(
            {
                "epsilon": privacy.epsilon if privacy.enabled else None,
                "genesis_hash": manifest.genesis.hash.hex(),
                "name": manifest.name,
                "serial": manifest.serial,
                "base_model": manifest.model.name,
                "sites": [(site.site_id, site.region, site.removed) for site in manifest.sites],
                "links": [(link.a, link.b) for link in manifest.links],
            }
        )

    async def get_history(self, request: web.Request) -> web.Response:
        role = (await self._authenticator.get_identity(request)).role
        summary = await self._summarizer.get_summary()
        await get_connection(request).wait_for_slice()
        sites = self._backend.list_sites()
        self._ages.sample_newest_record()
        dated: list[LastVisit | LedgerEvent] = [*summary.last_visits.values(), *summary.events]
        return build_json_response(
            {
                "ledger": summary,
                "ages": {
                    item.slot: self._ages.get_age(item.slot, item.walk_time_ms) for item in dated
                },
                "role": role,
                "versions": self._backend.list_versions(),
                "withdrawn_steps": list_withdrawn_steps(
                    self._backend.get_manifest(), self._backend.get_newest_record()[0].published
                ),
                "unreachable": [site.site_id for site in sites if not site.is_reachable],
                "untrainable": [site.site_id for site in sites if not site.is_trainable],
            }
        )
