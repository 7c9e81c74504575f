"""The node's HTTP server: routes, access control and lifecycle."""

import asyncio
import logging
import time
from functools import partial
from typing import Literal

from aiohttp import web
from aiohttp.typedefs import Handler

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.access import IDENTITY_KEY, PRINCIPAL_KEY, Authenticator
from parallax_walk.serving.access_log import LOGGED_KEY, AccessLog, LoggedRequest
from parallax_walk.serving.admin_routes import AdminRoutes
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.base_model_routes import BaseModelRoutes
from parallax_walk.serving.body_writer import MAX_INLINE_BODY_BYTES, send_body
from parallax_walk.serving.completion_routes import CompletionRoutes
from parallax_walk.serving.connections import ConnectionAcceptor, get_connection
from parallax_walk.serving.dashboard_routes import DashboardRoutes
from parallax_walk.serving.fleet import FleetRoutes
from parallax_walk.serving.ledger_reader import LedgerReader
from parallax_walk.serving.ledger_summary import LedgerSummarizer
from parallax_walk.serving.listener import create_tls_context, parse_listen_address
from parallax_walk.serving.local_evaluation_routes import LocalEvaluationRoutes
from parallax_walk.serving.metrics import Metrics
from parallax_walk.serving.readiness import ProbeRoutes
from parallax_walk.serving.reads import Reader
from parallax_walk.serving.record_ages import RecordAges
from parallax_walk.serving.responses import ApiError, convert_exception
from parallax_walk.serving.throttle import Throttle
from parallax_walk.serving.version_routes import VersionRoutes
from parallax_walk.serving.wire import GENESIS_HEADER
from parallax_walk.workers.inference_client import InferenceClient

# Every level but "public" needs a key. The last three are also categories of the access log.
Access = Literal["public", "analyst", "query", "download", "operator"]

SHUTDOWN_TIMEOUT_S = 2.0
KEEPALIVE_TIMEOUT_S = 75.0
CLIENT_CLOSED_STATUS = 499
# A token that lists many groups exceeds the default of 8 kB.
MAX_HEADER_BYTES = 16 * 1024
SECURITY_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "Referrer-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
}


class ApiServer:
    """Runs in the node's event loop. `port` is the bound port once `start` has returned."""

    def __init__(self, config: NodeConfig, backend: NodeBackend) -> None:
        self._config = config.api
        self._backend = backend
        self._host, self.port = parse_listen_address(config.api)
        self._authenticator = Authenticator(config.api, config.source_file)
        self._access_log = AccessLog(config.api)
        self.inference = InferenceClient(config, backend.get_manifest().model)
        self._reader = Reader(backend, self.inference, config.api)
        self._metrics = Metrics(backend)
        self._base_models = BaseModelRoutes(backend, config.worker.model_directory)
        self._throttle = Throttle(config.api.max_cpu_share)
        self.inference.wait_for_slice = partial(self._throttle.request_slice, self.inference)
        self._ledger = LedgerReader(backend, self._throttle)
        retention_slots = config.select_retention_slots(backend.get_manifest())
        self._summarizer = LedgerSummarizer(backend, self._ledger, retention_slots)
        self._ages = RecordAges(backend)
        self._age_sampler: asyncio.Task[None] | None = None
        self._acceptor: ConnectionAcceptor | None = None
        self._access_by_handler: dict[Handler, Access] = {}
        # aiohttp's own log quotes malformed requests, which can hold keys and prompts.
        protocol_logger = logging.Logger("parallax_walk.serving.http", logging.CRITICAL)
        self._runner = web.AppRunner(
            self._build_application(),
            access_log=None,
            logger=protocol_logger,
            max_field_size=MAX_HEADER_BYTES,
            auto_decompress=False,
            handler_cancellation=True,
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        )

    async def start(self) -> None:
        tls_context = create_tls_context(self._config)
        self._access_log.start_check()
        await self._authenticator.store_requirement()
        await self._runner.setup()
        assert self._runner.server is not None
        self._acceptor = ConnectionAcceptor(self._runner.server, self._throttle, tls_context)
        try:
            self.port = await self._acceptor.listen(self._host, self.port)
        except OSError as error:
            address = self._config.listen_address
            message = f"cannot listen on api.listen_address {address}: {error.strerror}"
            raise ConfigurationError(message) from None
        self._age_sampler = asyncio.create_task(self._ages.sample_periodically())

    async def close(self) -> None:
        if self._age_sampler is not None:
            self._age_sampler.cancel()
        if self._acceptor is not None:
            await self._acceptor.stop_listening()
        # aiohttp cancels a handler after twice this timeout, which leaves time to send the error.
        error = ApiError(
            503, "node_unavailable", "the node is stopping; retry, or use another site"
        )
        loop = asyncio.get_running_loop()
        abort_timer = loop.call_later(SHUTDOWN_TIMEOUT_S, self._reader.abort_answers, error)
        await self._runner.cleanup()
        abort_timer.cancel()
        await self._access_log.close()
        await self.inference.close()

    def _build_application(self) -> web.Application:
        reader = self._reader
        completions = CompletionRoutes(self._config, self._backend, reader)
        versions = VersionRoutes(self._backend, reader, self._throttle)
        admin = AdminRoutes(self._backend, self._ledger)
        probes = ProbeRoutes(self._backend, reader, self._access_log)
        self._dashboard = dashboard = DashboardRoutes(
            self._backend, self._authenticator, self._summarizer, self._ages
        )
        fleet = FleetRoutes(self._backend, self._summarizer, self._ages)
        evaluations = LocalEvaluationRoutes(self._backend, reader)
        routes: list[tuple[str, str, Access, Handler]] = [
            ("GET", "/healthz", "public", probes.check_health),
            ("GET", "/readyz", "public", probes.check_readiness),
            ("GET", "/v1/models", "analyst", completions.list_models),
            ("GET", "/v1/models/{model}", "analyst", completions.get_model),
            ("POST", "/v1/completions", "query", completions.create_completion),
            ("POST", "/v1/chat/completions", "query", completions.create_chat_completion),
            ("GET", "/v1/versions", "analyst", versions.list_versions),
            ("GET", "/v1/versions/{step}/adapter.zip", "download", versions.download_adapter),
            ("GET", "/v1/runs/{run}/final-norm", "analyst", self._base_models.get_final_norm),
            ("GET", "/metrics", "analyst", self._metrics.export_metrics),
            ("GET", "/admin/status", "analyst", admin.get_status),
            ("GET", "/admin/sites", "analyst", admin.list_sites),
            ("GET", "/admin/fleet", "analyst", fleet.list_sites),
            ("GET", "/metrics/fleet", "analyst", fleet.export_metrics),
            ("GET", "/admin/ledger", "operator", admin.read_ledger),
            ("GET", "/admin/manifest", "operator", admin.get_manifest),
            ("GET", "/admin/manifests", "operator", admin.list_manifests),
            ("POST", "/admin/manifest", "operator", admin.install_manifest),
            ("POST", "/admin/weights/{hash}", "operator", versions.upload_weights),
            ("GET", "/admin/recovery", "operator", admin.plan_recovery),
            ("GET", "/admin/evaluation", "operator", evaluations.get_evaluation),
            ("POST", "/admin/evaluation", "operator", evaluations.start_evaluation),
            ("GET", "/", "analyst", dashboard.get_page),
            (
                "GET",
                "/static/{name:[a-z]{1,32}}.{suffix:css|js|svg}",
                "public",
                dashboard.get_asset,
            ),
            ("GET", "/dashboard/topology", "analyst", dashboard.get_topology),
            ("GET", "/dashboard/history", "analyst", dashboard.get_history),
        ]
        application = web.Application(middlewares=[self._handle_request])
        application.on_response_prepare.append(add_security_headers)
        for method, path, access, handler in routes:
            application.add_routes([web.route(method, path, handler)])
            self._access_by_handler[handler] = access
        return application

    @web.middleware
    async def _handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        start_time = time.monotonic()
        status = CLIENT_CLOSED_STATUS
        resource = request.match_info.route.resource
        route = resource.canonical if resource else "unmatched"
        access = self._access_by_handler.get(request.match_info.handler, "analyst")
        logged = request[LOGGED_KEY] = LoggedRequest(
            self._access_log,
            None if access in ("public", "analyst") else access,
            request.remote or "",
            f"{request.method} {route}" if resource else route,
        )
        try:
            try:
                if access != "public":
                    await self._authorize_request(request, access)
                    logged.is_authorized = True
            except ApiError as error:
                # The client can disconnect during the wait below.
                logged.record.error = error.code
                raise
            finally:
                # Also for a refusal, because one read can hold many pipelined requests.
                await get_connection(request).wait_for_slice()
            response = await handler(request)
            status = response.status
            # A read of the operator goes ahead without its record, so that a recovery can.
            await logged.write_result(status)
            body = response.body if isinstance(response, web.Response) else None
            if isinstance(body, bytes) and len(body) > MAX_INLINE_BODY_BYTES:
                response = await send_body(request, [body], response.headers, response.status)
            return response
        except Exception as error:
            # Once headers are out, only closing the connection can signal the failure.
            if isinstance(error, ConnectionError) or request.writer.output_size:
                raise
            api_error = convert_exception(error)
            status = api_error.status
            if access != "public":
                logged.record.error = api_error.code
                await logged.write_result(status)
            if route == "/":
                return self._dashboard.build_refusal(api_error)
            return api_error.build_response()
        finally:
            logged.append_result(status)
            self._metrics.record_request(route, status, time.monotonic() - start_time)

    async def _authorize_request(self, request: web.Request, access: Access) -> None:
        principal = request[PRINCIPAL_KEY] = await self._authenticator.authenticate_request(request)
        identity = request.get(IDENTITY_KEY)
        if access != "analyst":
            identity = await self._authenticator.get_identity(request)
        if identity is not None:
            request[LOGGED_KEY].record.identity = identity.name
            identity.check_access(access)
        connection = get_connection(request)
        connection.client, connection.is_authenticated = principal, True
        principal.count_request()
        genesis_hash = self._backend.get_manifest().genesis.hash.hex()
        if request.headers.get(GENESIS_HEADER, genesis_hash) != genesis_hash:
            message = f"this site belongs to another consortium, with genesis {genesis_hash}"
            raise ApiError(421, "wrong_consortium", message)


async def add_security_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(SECURITY_HEADERS)
