"""Lists the stored versions, serves each as a zipped PEFT adapter, and accepts an import."""

import asyncio
import os
import tempfile
import threading
import weakref
import zipfile
from contextlib import suppress
from pathlib import Path
from typing import IO

from aiohttp import web
from msgspec.structs import replace

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.identity import compute_values_hash
from parallax_walk.adapter.weights import Weights
from parallax_walk.config.model import ModelSpec
from parallax_walk.config.recovery_histories import get_active_order
from parallax_walk.engine.versions.governance import list_withdrawn_steps
from parallax_walk.errors import (
    ConfigurationError,
    CorruptDataError,
    ReadRefusedError,
    StorageError,
)
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.access import PRINCIPAL_KEY
from parallax_walk.serving.access_log import LOGGED_KEY
from parallax_walk.serving.backend import NodeBackend
from parallax_walk.serving.body_writer import WRITE_SIZE, write_data
from parallax_walk.serving.completion_request import check_pinned_step
from parallax_walk.serving.completion_routes import read_min_step_header
from parallax_walk.serving.connections import get_connection
from parallax_walk.serving.download_slots import MAX_DOWNLOAD_COUNT, DownloadSlots
from parallax_walk.serving.model_card import ModelCard, SiteCredentials, write_model_card
from parallax_walk.serving.reads import Reader
from parallax_walk.serving.responses import (
    build_json_response,
    parse_natural_number,
    read_body,
)
from parallax_walk.serving.shared_loads import SharedLoads
from parallax_walk.serving.throttle import Throttle
from parallax_walk.serving.wire import STEP_HEADER, format_adapter_name
from parallax_walk.threads import RetryingExecutor

ARCHIVE_CACHE_S = 10.0
# Below the default timeout of `parallax export`.
ARCHIVE_TIMEOUT_S = 100.0
CHUNK_TIMEOUT_S = 30.0
# A snapshot has at most 4 bytes per weight, and a header.
MAX_SNAPSHOT_HEADER_BYTES = 1 << 20


def _close_file(file: IO[bytes]) -> None:
    """Use a thread, because freeing the file's blocks takes about 25 ms for 64 MB."""
    try:
        threading.Thread(target=file.close).start()
    except RuntimeError:
        # The process is at its limit of threads.
        file.close()


class Archive:
    """An unlinked zip file that several downloads read. It is closed with its last reference."""

    def __init__(self, file: IO[bytes]) -> None:
        self.descriptor = file.fileno()
        self.size = os.fstat(self.descriptor).st_size
        weakref.finalize(self, _close_file, file).atexit = False

    def read_chunk(self, offset: int) -> bytes:
        return os.pread(self.descriptor, WRITE_SIZE, offset)


class VersionRoutes:
    def __init__(self, backend: NodeBackend, reader: Reader, throttle: Throttle) -> None:
        self._backend = backend
        self._reader = reader
        self._download_slots = DownloadSlots()
        # Reads that hang must not occupy the threads of the loop's default executor.
        self._read_executor = RetryingExecutor(MAX_DOWNLOAD_COUNT, "download")
        self._throttle = throttle
        # Bounds the weights that are held in memory behind a write that hangs.
        self._archive_semaphore = asyncio.Semaphore(MAX_DOWNLOAD_COUNT)
        self._archives = SharedLoads(self._create_archive, ARCHIVE_CACHE_S)

    async def list_versions(self, request: web.Request) -> web.Response:
        backend = self._backend
        if backend.get_version() is None:
            # A new site is still writing step 0.
            with suppress(ReadRefusedError):
                await backend.resolve_version(0)
        manifest, published = backend.get_manifest(), backend.get_newest_record()[0].published
        hashes = {item.weights_hash.hex() for item in manifest.withdrawn_versions}
        return build_json_response(
            {
                "object": "list",
                "data": backend.list_versions(),
                "pending_steps": backend.list_pending_steps(),
                "withdrawn_steps": list_withdrawn_steps(manifest, published),
                "withdrawn_hashes": sorted(hashes),
            }
        )

    async def download_adapter(self, request: web.Request) -> web.StreamResponse:
        selector = request.match_info["step"]
        pinned_step = None if selector == "latest" else parse_natural_number(selector, "step")
        min_step, renews_lease = (
            read_min_step_header(request),
            request.query.get("lease") != "false",
        )
        version = await self._resolve_version(min_step, pinned_step, renews_lease)
        name = format_adapter_name(version.step)
        connection, logged = get_connection(request), request[LOGGED_KEY]
        logged.set_version(version)
        with self._download_slots.reserve_slot(request[PRINCIPAL_KEY], connection.abort):
            archive = await self._get_archive(version)
            response = web.StreamResponse(
                headers={
                    "Content-Type": "application/zip",
                    "Content-Length": str(archive.size),
                    "Content-Disposition": f'attachment; filename="{name}.zip"',
                    STEP_HEADER: str(version.step),
                }
            )
            await logged.write_ahead()
            await response.prepare(request)
            if request.method == "HEAD":
                return response
            for offset in range(0, archive.size, WRITE_SIZE):
                chunk = await self._read_chunk(archive, offset)
                logged.record.sent_bytes = offset + len(chunk)
                await write_data(request, response, chunk)
        return response

    async def upload_weights(self, request: web.Request) -> web.Response:
        """Accept only the weights that the authority has ordered."""
        manifest, weights_hash = self._backend.get_manifest(), request.match_info["hash"]
        order = get_active_order(manifest)
        if (
            order is None
            or order.version.weights_hash.hex() != weights_hash
            or order.version.run.run_id != manifest.run.run_id
        ):
            raise ConfigurationError(
                f"manifest {manifest.serial} does not order this adapter; run `parallax consortium "
                "rollback --adapter` and `parallax consortium push` first"
            )
        max_size = 4 * manifest.model.parameter_count + MAX_SNAPSHOT_HEADER_BYTES
        snapshot = await read_body(request, max_size)
        try:
            weights = await asyncio.to_thread(decode_weights, snapshot, None)
        except CorruptDataError as error:
            raise ConfigurationError(f"the upload is corrupt: {error}") from None
        if weights.weights_hash.hex() != weights_hash:
            raise ConfigurationError("the upload does not match its hash")
        request[LOGGED_KEY].record.weights_hash = weights_hash
        await request[LOGGED_KEY].write_ahead()
        await self._backend.store_weights(weights)
        return build_json_response({"weights_hash": weights_hash})

    async def _resolve_version(
        self, min_step: int | None, pinned_step: int | None, renews_lease: bool
    ) -> Version:
        """A site that cannot catch up, as after its certificate expired, exports a pinned step."""
        check_pinned_step(pinned_step, min_step)
        try:
            return await self._reader.resolve_version(min_step, pinned_step, renews_lease)
        except ReadRefusedError as error:
            status, sites = self._backend.get_status(), self._backend.get_manifest().sites
            is_removed = any(site.removed and site.site_id == status.site_id for site in sites)
            has_alarm = status.has_fork or status.has_manifest_conflict or is_removed
            # The export is the only way to keep a model that a recovery has dropped.
            if (status.is_caught_up or has_alarm) and not status.has_dropped_saves:
                raise
            if pinned_step is not None and (
                version := self._backend.get_version(pinned_step, renews_lease)
            ):
                return version
            message = f"{error}; `export --step` works with a step from `parallax versions`"
            raise ReadRefusedError(message) from None

    async def _get_archive(self, version: Version) -> Archive:
        """After a timeout the archive is still written, and a retry waits for that write."""
        try:
            async with asyncio.timeout(ARCHIVE_TIMEOUT_S):
                return await self._archives.get_value(version)
        except TimeoutError:
            message = f"the temporary archive was not written within {ARCHIVE_TIMEOUT_S:g} s"
            raise StorageError(message) from None

    async def _read_chunk(self, archive: Archive, offset: int) -> bytes:
        future = asyncio.wrap_future(self._read_executor.submit(archive.read_chunk, offset))
        try:
            async with asyncio.timeout(CHUNK_TIMEOUT_S):
                return await future
        except TimeoutError:
            message = f"the temporary archive was not read within {CHUNK_TIMEOUT_S:g} s"
            raise StorageError(message) from None

    async def _create_archive(self, version: Version) -> Archive:
        name = format_adapter_name(version.step)
        model = self._backend.get_manifest().get_run(version.run).model
        async with asyncio.timeout(ARCHIVE_TIMEOUT_S):
            await self._archive_semaphore.acquire()
        try:
            weights = await self._reader.load_weights(version)
            card, load = self._backend.create_model_card(version), self._backend.load_credentials
            return Archive(
                await self._throttle.run_job(
                    lambda: write_archive(name, weights, model, card, load())
                )
            )
        except OSError as error:
            raise StorageError(f"cannot write the temporary archive: {error.strerror}") from None
        finally:
            self._archive_semaphore.release()


def write_archive(
    name: str, weights: Weights, model: ModelSpec, card: ModelCard, credentials: SiteCredentials
) -> IO[bytes]:
    """Return an unlinked zip file that holds the directory `name`."""
    archive = tempfile.TemporaryFile()  # noqa: SIM115
    with tempfile.TemporaryDirectory() as staging, zipfile.ZipFile(archive, "w") as writer:
        directory = Path(staging, name)
        write_peft_adapter(directory, weights, model)
        card = replace(card, values_hash=compute_values_hash(weights).hex())
        write_model_card(directory, card, credentials)
        for path in sorted(directory.iterdir()):
            writer.write(path, f"{name}/{path.name}")
    archive.flush()
    return archive
