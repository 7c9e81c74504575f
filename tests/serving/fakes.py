"""A scripted node behind the real HTTP server."""

import asyncio
import math
import random
import tempfile
import threading
import time
from datetime import UTC, datetime
from itertools import islice
from operator import attrgetter

import msgspec
import numpy as np
import urllib3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.adapter.weights import Weights
from parallax_walk.admin.certificates import create_ca_certificate, create_site_certificate
from parallax_walk.config.api_config import ApiConfig, ApiKey
from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.errors import ConfigurationError, ReadRefusedError, WorkerError
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.node.provenance import describe_privacy
from parallax_walk.protocol.records import Holder, Kind, Visit, Voter, create_genesis_record
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.model_card import ModelCard, SiteCredentials
from parallax_walk.serving.server import ApiServer
from parallax_walk.serving.wire import hash_api_key
from parallax_walk.status import NodeStatus, SiteStatus, VersionStatus

MODEL = create_tiny_model_spec(0.05)
API_KEYS = (
    ApiKey("analysts", hash_api_key("analyst-key"), can_download=True),
    ApiKey("operators", hash_api_key("operator-key"), "operator"),
)
REGENERATION_INTERVAL = 500
CA_KEY = Ed25519PrivateKey.generate()
CA_CERTIFICATE = create_ca_certificate(CA_KEY)


def create_weights(step):
    """Return weights whose first value is `step`, so that an answer can reveal its version."""
    values = np.random.default_rng(step).integers(-60, 60, MODEL.parameter_count)
    values[0] = step
    return Weights(values, 0.003)


def withdraw_version(backend, step, reason=""):
    """Give `backend` the manifest that withdraws `step`, which it then no longer stores."""
    published = max(
        backend.get_version(), backend.get_newest_record()[0].published, key=attrgetter("step")
    )
    record = backend.create_record(backend.newest_slot).replace_fields(published=published)
    order = VersionOrder(step, backend.weights[step].weights_hash, reason)
    orders = (*backend.manifest.withdrawn_versions, order)
    backend.manifest = msgspec.structs.replace(backend.manifest, withdrawn_versions=orders)
    backend.get_newest_record = lambda: (record, 0.0)
    backend.weights = {key: value for key, value in backend.weights.items() if key != step}


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.005)


class FakeBackend:
    """`confirmed_step` is what a quorum would answer, and None stands for a partition."""

    def __init__(self, steps=(10,), site_count=8, nonce=b"nonce", newest_slot=40):
        sites = tuple(Site(f"s{i:03d}", f"r{i % 12}", (b"key",)) for i in range(site_count))
        links = tuple(Link(i, (i + d) % site_count) for i in range(site_count) for d in (1, 12, 60))
        genesis = create_genesis_record(nonce, b"hash", (Voter(0, 1),))
        self.manifest = Manifest(
            "test", 1, genesis, sites, links, MODEL, TrainingSettings(), WalkSettings()
        )
        self.signed_manifest = b"signed \x00\xff"
        self.weights = {step: create_weights(step) for step in steps}
        self.confirmed_step = max(steps, default=None)
        self.quorum_replied = threading.Event()
        self.quorum_replied.set()
        self.min_steps = []
        self.leased_steps = set()
        self.oldest_slot, self.newest_slot = 1, newest_slot
        self.missing_slots = range(0)
        self.read_record_count = 0
        self.status_changes = {}
        self.unreachable = set()
        self.pending_steps = []

    def get_manifest(self):
        return self.manifest

    def list_signed_manifests(self):
        return [self.signed_manifest]

    async def reload_certificates(self):
        pass

    def get_status(self):
        site_ids = [site.site_id for site in self.manifest.sites]
        record = self.create_record(self.newest_slot)
        status = NodeStatus(
            site_id=site_ids[0],
            store_id=2**63 - 1,
            manifest_serial=self.manifest.serial,
            is_caught_up=True,
            is_trainer_ready=True,
            trainer_error=None,
            storage_error=None,
            generation=0,
            slot=record.slot,
            epoch=record.epoch,
            step=record.step,
            weights_hash="00",
            published_step=max(self.weights, default=0),
            holder=site_ids[(record.slot + 1) % len(site_ids)],
            route=site_ids[2:4],
            acceptors=site_ids[:7],
            commit_age_s=0.25,
            pause_reason=None,
            required_sites=[],
            member_count=len(site_ids),
            reachable_count=len(site_ids) - len(self.unreachable),
            live_neighbors=site_ids[1:3],
            down_neighbors=[],
            counters={"saved": 3},
            voter_id=1,
            walk_time_ms=record.walk_time_ms,
        )
        return msgspec.structs.replace(status, **self.status_changes)

    def get_newest_record(self):
        return self.create_record(self.newest_slot), 0.25

    def list_sites(self):
        return [
            SiteStatus(site.site_id, site.region, site.site_id not in self.unreachable, True, 1, [])
            for site in self.manifest.sites
        ]

    def list_versions(self):
        return [
            VersionStatus(step, weights.weights_hash.hex(), 1.5, step == min(self.weights), 0.1)
            for step, weights in sorted(self.weights.items())
        ]

    def list_pending_steps(self):
        return self.pending_steps

    def get_version(self, step=None, renews_lease=True):
        if step and renews_lease:
            self.leased_steps.add(step)
        step = max(self.weights, default=None) if step is None else step
        return Version(step, self.weights[step].weights_hash, 0) if step in self.weights else None

    async def resolve_version(self, min_step):
        self.min_steps.append(min_step)
        if min_step is None:
            await asyncio.to_thread(self.quorum_replied.wait)
            min_step = self.confirmed_step
        if min_step is None or max(self.weights, default=-1) < min_step:
            raise ReadRefusedError(f"no version for min_step {min_step}")
        return self.get_version()

    async def load_weights(self, version):
        return self.weights[version.step]

    def create_model_card(self, version):
        return ModelCard(
            *(
                "test",
                self.manifest.genesis.hash.hex(),
                1,
                version.step,
                version.weights_hash.hex(),
            ),
            *(datetime.now(UTC), "s000", MODEL.name, None, describe_privacy(self.manifest)),
            *(version.step, {"s001": 4 * version.step}, version.step),
            is_base_model=version.step == 0,
        )

    def load_credentials(self):
        key = Ed25519PrivateKey.generate()
        certificate = create_site_certificate("s000", key.public_key(), CA_KEY, CA_CERTIFICATE)
        return SiteCredentials(key, certificate)

    def create_record(self, slot):
        is_update = slot % REGENERATION_INTERVAL != 0
        loss = 1 + 4 * math.exp(-slot / 800) + random.Random(slot).random() / 4
        return self.manifest.genesis.replace_fields(
            slot=slot,
            kind=Kind.UPDATE if is_update else Kind.REGENERATE,
            epoch=slot // REGENERATION_INTERVAL,
            step=slot - slot // REGENERATION_INTERVAL,
            author=slot % len(self.manifest.sites),
            next_holder=Holder((slot + 8) % len(self.manifest.sites), 0),
            walk_time_ms=slot * 500,
            visit=Visit(0, 4, 4, 0.5, loss - 0.1, loss) if is_update else None,
        )

    async def read_ledger(self, first_slot, limit):
        slots = range(max(first_slot, self.oldest_slot), self.newest_slot + 1)
        slots = list(islice((slot for slot in slots if slot not in self.missing_slots), limit))
        self.read_record_count += len(slots)
        return [self.create_record(slot) for slot in slots]

    async def install_manifest(self, signed_manifest):
        if not signed_manifest.startswith(b"signed"):
            raise ConfigurationError("the manifest signature is invalid")
        self.signed_manifest = signed_manifest


class FakeInference:
    """Yields the step of its weights, and then the prompt. Some prompts select a failure."""

    def __init__(self, config, model):
        self.model = model
        self.requests = []
        self.running_count = 0

    async def generate(self, weights, request):
        weights = await weights.load()
        self.requests.append(request)
        prompt = request.prompt if request.messages is None else request.messages[-1].content
        if prompt == "too long":
            raise ConfigurationError("the prompt exceeds the context length")
        if prompt == "raise":
            raise KeyError("secret text")
        self.running_count += 1
        try:
            yield GenerationChunk(f"{weights.values[0]}:", None, 5, 1)
            if prompt == "crash":
                raise WorkerError("the inference worker exited")
            if prompt == "hang":
                await asyncio.Event().wait()
            yield GenerationChunk(prompt, "length", 5, 2)
        finally:
            self.running_count -= 1

    async def close(self):
        pass


class ServerThread:
    """Runs an ApiServer on a free loopback port, in an event loop of its own."""

    def __init__(self, backend, notes=None, source_file=None, **api_options):
        self._log_directory = tempfile.TemporaryDirectory()
        defaults = {
            "listen_address": "127.0.0.1:0",
            "access_log_directory": self._log_directory.name,
        }
        self.config = api = ApiConfig(**defaults | api_options)
        self.backend = backend
        self.server = ApiServer(
            NodeConfig("s000", notes or NotesConfig(), api=api, source_file=source_file), backend
        )
        self.inference = self.server.inference
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        asyncio.run_coroutine_threadsafe(self.server.start(), self._loop).result()
        self.url = f"{'https' if api.tls_key_file else 'http'}://127.0.0.1:{self.server.port}"

    def send_request(self, method, path, **options):
        return urllib3.request(method, self.url + path, retries=False, timeout=120, **options)

    def post_completion(self, headers=None, **fields):
        body = {"prompt": "text", **fields}
        return self.send_request("POST", "/v1/completions", json=body, headers=headers)

    def close(self):
        if self._loop.is_closed():
            return
        self.backend.quorum_replied.set()
        asyncio.run_coroutine_threadsafe(self.server.close(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
        self._log_directory.cleanup()
