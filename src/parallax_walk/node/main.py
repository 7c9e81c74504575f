"""The node process, from start to graceful stop."""

import asyncio
import gc
import os
import signal
import sys
import threading
import time
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from pathlib import Path

import uvloop

from parallax_walk.config.manifest_certificates import load_site_chain
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import is_legacy_manifest
from parallax_walk.engine import events, timeouts
from parallax_walk.engine.site import SiteEngine
from parallax_walk.node.asyncio_host import AsyncioHost, open_store
from parallax_walk.node.backend import SiteBackend
from parallax_walk.node.backup_design import read_backup_design
from parallax_walk.node.budget_backup import BudgetBackup
from parallax_walk.node.consent import Consent, record_enrolment, store_enrolment
from parallax_walk.node.enrolment_backup import EnrolmentBackup
from parallax_walk.node.evaluator import WorkerEvaluator
from parallax_walk.node.last_run_copies import update_last_run_copies
from parallax_walk.node.logs import configure_logging
from parallax_walk.node.removal_backup import start_removal_backup
from parallax_walk.node.removal_monitor import create_removal_monitor
from parallax_walk.node.trainer import WorkerTrainer
from parallax_walk.node.visit_file import VisitFile
from parallax_walk.overlay.links import LinkLayer
from parallax_walk.overlay.manifest_exchange import ManifestExchange
from parallax_walk.overlay.router import ACCEPTOR_PRIORITY
from parallax_walk.serving.server import ApiServer
from parallax_walk.storage.companion_files import claim_companion_names
from parallax_walk.storage.continuity import create_runtime_directory
from parallax_walk.threads import RetryingExecutor
from parallax_walk.training.privacy.budget import add_budget_copies, open_budget
from parallax_walk.waiting import wait_until
from parallax_walk.workers.allocator import configure_allocator, release_memory_when_idle
from parallax_walk.workers.inference_client import InferenceClient
from parallax_walk.workers.trainer_client import TrainerClient

# Time for the announcement of a stop to reach a holder that is about to choose this site.
ANNOUNCEMENT_DELAY_S = 1.0
DRAIN_TIMEOUT_S = 6.0
# Applies instead while a handoff is under way, unless the links' rates require a longer time.
HANDOFF_TIMEOUT_S = 100.0
FLUSH_TIMEOUT_S = 2.0
# For the disk operations that are still queued after the drain.
CLOSE_TIMEOUT_S = timeouts.WRITE_TIMEOUT_S
# For threads that remain after the store is closed, such as a write to a hung temporary directory.
EXIT_TIMEOUT_S = 5.0
MAX_FREE_BYTES = 256 << 20
# Worker threads release the interpreter lock to the event loop within this time.
THREAD_SWITCH_INTERVAL_S = 0.0005


def run_node(config: NodeConfig) -> None:
    """Run one site until SIGTERM or SIGINT, then hand on its duties and return."""
    configure_logging(config.site_id)
    os.umask(0o077)
    configure_allocator(MAX_FREE_BYTES, max_arena_count=1)
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.get_loop().set_default_executor(RetryingExecutor(thread_name_prefix="asyncio"))
        runner.run(_serve_until_stopped(config))
        timer = threading.Timer(EXIT_TIMEOUT_S, os._exit, [0])
        timer.daemon = True
        with suppress(RuntimeError):
            timer.start()


async def _serve_until_stopped(config: NodeConfig) -> None:
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with AsyncExitStack() as stack:
        signed_manifest = Path(config.manifest_file).read_bytes()
        claim_companion_names(Path(config.notes.privacy_budget_file))
        store = stack.enter_context(closing(open_store(config, signed_manifest)))
        host = AsyncioHost(config, store)
        stack.callback(_close_host, host)
        version_count = config.retained_version_count
        site = SiteEngine(
            host, config.site_id, signed_manifest, version_count, read_backup_design()
        )
        host.is_log_site = lambda: site.replica.is_acceptor_site or site.diff_log.is_following
        manifest = site.context.manifest
        chain = load_site_chain(config.certificate_file)
        site.manifests.known_ca_certificates = chain.ca_certificates
        create_runtime_directory()
        config = add_budget_copies(config, manifest.genesis.hash)
        consent = Consent(config, record_enrolment(config))
        trainer_client = TrainerClient(config, manifest.model, site.request_poll)
        backup = BudgetBackup(
            open_budget(config.notes),
            site,
            host.clock.start_daemon_job,
            is_legacy_manifest(signed_manifest),
            consent,
        )
        backup.on_restore = trainer_client.clear_refusal
        monitor = create_removal_monitor(config.notes, site)
        visit_file = VisitFile(Path(config.state_directory), manifest.genesis.hash, host.clock)
        host.trainer = WorkerTrainer(
            trainer_client, host.clock, consent, manifest, backup, monitor, visit_file
        )
        host.links = LinkLayer(
            config,
            manifest,
            site.context.site,
            partial(host.clock.invoke_callback, site.receive_frame),
            partial(host.clock.invoke_callback, site.set_link_state),
            ManifestExchange(
                site.context.site,
                lambda: site.manifests.signed_manifest,
                partial(host.clock.invoke_callback, site.manifests.receive_unlinked_manifest),
                partial(_get_pushed_serial, site),
            ),
            partial(host.clock.invoke_callback, site.set_link_outage),
            site.context.upgrades.observe_level,
        )
        _follow_protocol_level(site, host)
        api = ApiServer(config, SiteBackend(site, host, config))
        host.evaluator = WorkerEvaluator(api.inference, host.clock, consent, backup)
        _follow_run(site, api.inference)
        site.start()
        stack.enter_context(update_last_run_copies(config, manifest.genesis.hash))
        start_removal_backup(config.notes, site, host.clock)
        EnrolmentBackup(consent, site, partial(store_enrolment, config)).start()
        for service in (host.trainer, host.links, api.inference, api):
            stack.push_async_callback(service.close)
            await service.start()
        release = asyncio.create_task(
            release_memory_when_idle(lambda: site.weights.is_memory_empty)
        )
        stack.callback(release.cancel)
        stack.callback(host.evaluator.cancel_evaluation)
        # A full collection of the modules and the manifest would pause the event loop.
        gc.collect()
        gc.freeze()
        await stop_requested.wait()
        await _drain_site(site, host.links, backup)


def _follow_protocol_level(site: SiteEngine, host: AsyncioHost) -> None:
    def update_links(records: object) -> None:
        if (level := site.context.witnessed.protocol_level) != host.links.protocol_level:
            host.links.protocol_level = level
            site.context.log_event(events.ProtocolLevelActivated(level))
            host.clock.call_later(0, partial(host.links.set_protocol_level, level))

    host.links.protocol_level = site.context.witnessed.protocol_level
    site.replica.add_witness_listener(update_links)


def _follow_run(site: SiteEngine, inference: InferenceClient) -> None:
    """The trainer loads a run's model once it is ordered, and this worker once it has started."""

    def update_model(_: object) -> None:
        if run := site.context.manifest.runs.get(site.context.witnessed.run.run_id):
            inference.update_model(run.model)

    site.manifests.add_listener(update_model)
    site.replica.add_witness_listener(update_model)


def _get_pushed_serial(site: SiteEngine) -> int:
    """Links have spread the manifest of a site that has caught up, or reaches a genesis key."""
    anchor, manifest = site.replica.anchor, site.context.manifest
    reachable = site.context.topology.get_view().reachable
    reaches_genesis_key = any(
        voter.site in reachable and len(manifest.sites[voter.site].public_keys) == 1
        for voter in manifest.genesis.child_acceptors
    )
    has_joined = site.replica.is_caught_up and anchor.slot > 0
    return manifest.serial if has_joined or reaches_genesis_key else anchor.manifest_serial


def _close_host(host: AsyncioHost) -> None:
    """Wait for the queued disk operations, or exit as in a crash after CLOSE_TIMEOUT_S."""

    def exit_process() -> None:
        cause = f"disk operations did not complete within {CLOSE_TIMEOUT_S:g} s, so the node exits"
        host.log_event(events.StorageFailed(cause=cause))
        # A normal exit would close the store under the blocked thread, and then join that thread.
        os._exit(1)

    timer = threading.Timer(CLOSE_TIMEOUT_S, exit_process)
    # At the limit of threads, the queued writes must still complete before the store closes.
    with suppress(RuntimeError):
        timer.start()
    try:
        host.close()
    finally:
        timer.cancel()


async def _drain_site(site: SiteEngine, links: LinkLayer, backup: BudgetBackup) -> None:
    site.drain()
    if backup.awaits_result:
        with suppress(TimeoutError):
            await wait_until(lambda: not backup.awaits_result, backup.result_timeout_s)
        site.request_poll()
    await asyncio.sleep(ANNOUNCEMENT_DELAY_S)
    active_at = time.monotonic()

    def can_stop() -> bool:
        nonlocal active_at
        if site.is_handing_off or links.has_queued_frames(ACCEPTOR_PRIORITY):
            active_at = time.monotonic()
            return False
        return site.is_drained or time.monotonic() - active_at > DRAIN_TIMEOUT_S

    # The receiver waits this long for the weights.
    transfer_timeout_s = timeouts.MAX_WAIT_TRANSFER_COUNT * site.weights.get_stall_timeout_s()
    with suppress(TimeoutError):
        await wait_until(can_stop, max(HANDOFF_TIMEOUT_S, transfer_timeout_s))
    is_stored = asyncio.Event()
    site.replica.writer.call_when_stored(is_stored.set)
    with suppress(TimeoutError):
        await wait_until(is_stored.is_set, FLUSH_TIMEOUT_S)
    site.context.log_event(events.NodeStopped(is_drained=site.is_drained))
