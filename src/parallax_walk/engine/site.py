"""One site: assembles the components and drives them.

Components are level-triggered. A message or a completed job changes state and requests a poll,
and in a poll every component does whatever the current state allows. A periodic poll covers
timeouts and retries.
"""

from collections.abc import Set
from functools import partial

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.checkpoints.distributor import Distributor
from parallax_walk.engine.checkpoints.start_weights import StartWeights
from parallax_walk.engine.consensus.acceptor_role import AcceptorRole
from parallax_walk.engine.consensus.backup_tracker import BackupTracker
from parallax_walk.engine.consensus.backup_writer import BackupWriter
from parallax_walk.engine.consensus.coordinator import Coordinator, get_round_interval_s
from parallax_walk.engine.consensus.fork_checks import ForkChecks
from parallax_walk.engine.consensus.holder_role import HolderRole
from parallax_walk.engine.consensus.member_calls import MemberCalls
from parallax_walk.engine.consensus.notices import Notices
from parallax_walk.engine.consensus.proposer import Proposer
from parallax_walk.engine.consensus.quorum_reads import QuorumReads
from parallax_walk.engine.consensus.rebuilder import Rebuilder
from parallax_walk.engine.consensus.receiver_role import ReceiverRole
from parallax_walk.engine.consensus.recovery import RecoveryPlanner
from parallax_walk.engine.consensus.regenerator import Regenerator
from parallax_walk.engine.consensus.replacer import Replacer
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.rollback_evidence import RollbackEvidence
from parallax_walk.engine.consensus.surveys import Surveys
from parallax_walk.engine.consensus.token_tails import expand_token_tail
from parallax_walk.engine.consensus.vote_delay import list_slow_required_sites
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.consensus.weight_keeper import WeightKeeper
from parallax_walk.engine.consensus.weight_search import WeightSearch
from parallax_walk.engine.consensus.witnessed_view import create_witnessed_view
from parallax_walk.engine.context import Context
from parallax_walk.engine.disk_queue import SLOW_MESSAGE
from parallax_walk.engine.fleet import FleetSurvey
from parallax_walk.engine.gossip import Gossip
from parallax_walk.engine.host import Host
from parallax_walk.engine.ledger.sync import LedgerSync
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.log.diff_pool import DiffPool
from parallax_walk.engine.log.messages import TokenTail
from parallax_walk.engine.log.staging import DiffStager
from parallax_walk.engine.log.walk_speed import is_fast_walk
from parallax_walk.engine.manifests import ManifestKeeper, load_newest_manifest
from parallax_walk.engine.messages import Propose
from parallax_walk.engine.reservations.client import Reservations
from parallax_walk.engine.reservations.provisional import ProvisionalGuarantees
from parallax_walk.engine.routing.link_state import LinkState
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.suspensions import MIN_TICK_DELAY_S
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.versions.reads import Reads
from parallax_walk.engine.visits.handoff_sender import HandoffSender
from parallax_walk.engine.visits.lookahead import Lookahead
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.candidate import has_quorum
from parallax_walk.protocol.environment import DEFAULT_BACKUP_DESIGN, BackupDesign
from parallax_walk.protocol.inputs import ReceiveProposal
from parallax_walk.protocol.records import Kind
from parallax_walk.walk.bounds import get_max_excluded_turns

# A site whose disk is slow stays off the route for at most this long after each token.
MAX_EXCLUSION_S = 120.0
# The next witness round causes a poll, so an idle site waits this long for it instead of a tick.
NEXT_ROUND_TIMEOUT_S = 1.5 * timeouts.MAX_ROUND_INTERVAL_S
# A site of the log has about three events an update. In a fast walk, those within this time share
# a poll. See journal/token-serial-path.md.
MIN_LOG_POLL_INTERVAL_S = 0.012


class SiteEngine:
    """`signed_manifest` is the configured one. A newer one in the store takes precedence."""

    def __init__(
        self,
        host: Host,
        site_id: str,
        signed_manifest: bytes,
        retained_version_count: int = 4,
        backup_design: BackupDesign = DEFAULT_BACKUP_DESIGN,
    ) -> None:
        manifest, signed_manifest = load_newest_manifest(host, signed_manifest)
        site_ids = [site.site_id for site in manifest.sites]
        if site_id not in site_ids:
            raise ConfigurationError(f"site_id {site_id!r} is not in manifest {manifest.serial}")
        self._host = host
        self._is_poll_requested = self._was_busy = self._was_yielding = False
        self._tick_at = float("inf")
        # The earliest time of a requested poll, or 0 without a limit.
        self._next_poll_at = 0.0
        # When the last frame arrived, and the longest time without any since the tick was due.
        self._received_at, self._silence_s = float("-inf"), 0.0
        self._polled_at, self._save_started_at = host.clock.get_time(), float("-inf")
        self._save_hashes: Set[bytes] = set()
        self._save_slot = 0
        site = site_ids.index(site_id)
        self.context = context = Context(host, site, manifest, self.request_poll, backup_design)
        self.weights = weights = WeightStore(context)
        self.replica = replica = Replica(context, weights)
        self.diff_pool = pool = DiffPool(context, weights.files)
        self.diff_log = log = DiffLog(context, replica, weights, pool)
        self.stager = stager = DiffStager(context, replica, pool)
        self.neighbors = neighbors = Neighbors()
        self.manifests = ManifestKeeper(context, replica, neighbors, signed_manifest)
        witnessed = create_witnessed_view(replica)
        self.publisher = Publisher(context, witnessed, weights, neighbors, retained_version_count)
        self._quorum_reads = quorum_reads = QuorumReads(context, replica)
        self.reads = Reads(context, witnessed, self.publisher, quorum_reads)
        self._calls = calls = MemberCalls(context, replica)
        backups = BackupTracker(context, replica, pool)
        self._coordinator = Coordinator(context, replica, calls, backups)
        self._backup_writer = BackupWriter(context, replica, weights, log, self._coordinator)
        self._rebuilder = rebuilder = Rebuilder(context, replica, weights)
        self._acceptor = AcceptorRole(context, replica, self._coordinator)
        self._weight_keeper = WeightKeeper(context, replica, weights)
        self.fleet = FleetSurvey(context)
        self._surveys = Surveys(context, replica)
        self.notices = notices = Notices(context, replica)
        self._fork_checks = ForkChecks(context, replica, neighbors)
        # Each gets a neighbor whose link has come up, before anything else is sent to it.
        self.link_listeners = [RollbackEvidence(context, replica).send_to_neighbor]
        create_search = partial(WeightSearch, context, self._surveys, notices, rebuilder)
        self._replacer = Replacer(context, replica, weights, calls, notices, create_search())
        self.reservations = reservations = Reservations(context, replica, neighbors)
        self.recovery_planner = RecoveryPlanner(
            context, replica, self._surveys, self.publisher.archive, reservations.stored, rebuilder
        )
        self._link_state = link_state = LinkState(context, neighbors, replica.anchor.rank)
        self.provisional_guarantees = ProvisionalGuarantees(
            context, link_state, reservations.stored
        )
        self._gossip = Gossip(context, replica, neighbors, link_state, self.manifests)
        self._ledger_sync = LedgerSync(
            context,
            witnessed,
            neighbors,
            replica.report_fork,
            self.publisher.archive.is_downloading,
        )
        sender = HandoffSender(context, replica)
        self._proposer = proposer = Proposer(context, replica, sender, stager)
        self._watchdog = watchdog = Watchdog(context, replica, weights, log)
        self._regenerator = Regenerator(
            context, replica, weights, watchdog, proposer, create_search()
        )
        self._receiver = ReceiverRole(context, replica, weights, log)
        self._start_weights = start_weights = StartWeights(context, replica, weights)
        self._distributor = Distributor(context, replica, weights, log, start_weights.receive_own)
        self._lookahead = Lookahead(context, replica, start_weights, stager, self.publisher)
        self._holder = HolderRole(
            context,
            replica,
            weights,
            proposer,
            self.publisher,
            self._lookahead,
            reservations,
        )
        context.network.subscribe(Propose, self._receive_proposal)
        context.network.subscribe(TokenTail, self._receive_token_tail)

    @property
    def storage_error(self) -> str | None:
        error = self.replica.writer.storage_error or self.weights.storage_error
        return error or (SLOW_MESSAGE if self.weights.is_disk_slow else None)

    @property
    def is_handing_off(self) -> bool:
        """Whether the token's departure awaits a commit that the other sites can complete."""
        context, chain = self.context, self.replica.latest.chain
        is_involved = any(
            entry.record.author == context.site or self._holder.is_busy
            for entry in chain.entries[1:]
        )
        voters = filter(context.topology.is_present, chain.anchor.child_acceptors)
        has_successor = bool(context.topology.get_view().durable - {context.site})
        return is_involved and has_successor and has_quorum(chain.anchor, voters)

    @property
    def has_committable_private_visit(self) -> bool:
        return self._holder.has_committable_private_visit

    @property
    def is_drained(self) -> bool:
        """Whether the process can stop without causing a regeneration or weakening a quorum."""
        is_acceptor = self.context.voter in self.replica.latest.chain.get_voters()
        is_replaceable = not self.context.topology.get_view().durable <= {
            voter.site for voter in self.replica.latest.chain.get_voters()
        }
        return not (
            self._holder.is_busy
            or self._proposer.is_busy
            or self.is_handing_off
            or self._awaits_save()
            or (is_acceptor and is_replaceable)
        )

    def start(self) -> None:
        self.context.log_event(events.NodeStarted(slot=self.replica.anchor.slot))
        self.manifests.store_manifest()
        self.replica.start()
        if self.context.backup_design is not BackupDesign.DIFFS:
            self._link_state.advertise_extensions(has_snapshots=True)
        self._advertise()
        self.request_poll()

    def drain(self) -> None:
        """Stop taking the token and ask to be replaced as an acceptor."""
        self.context.is_draining = True
        self._advertise()
        self._holder.skip_visit()
        self.request_poll()

    def receive_frame(self, neighbor: int, frame: bytes) -> None:
        self._measure_silence(self._host.clock.get_time())
        self.context.network.receive_frame(neighbor, frame)
        if not self._is_poll_requested:
            return
        # A scheduled poll would follow all other input, such as the token's diff.
        if self._holder.can_append_at_once:
            # Only a suspension must be advertised before the turn.
            is_late = self._host.clock.get_time() - self._tick_at > MIN_TICK_DELAY_S
            (self._poll if is_late else self._holder.poll)()
        elif self._next_poll_at and self._holder.is_due:
            self._poll()

    def set_link_state(self, neighbor: int, is_up: bool) -> None:
        self.context.congestion.reset_link(neighbor)
        self.context.network.throughput.reset_link(neighbor)
        self._calls.reset_link(neighbor)
        if is_up:
            self.neighbors.statuses[neighbor] = None
            for listener in self.link_listeners:
                listener(neighbor)
        else:
            self.neighbors.statuses.pop(neighbor, None)
        self._link_state.advertise(neighbors=tuple(self.neighbors.list_live()))
        if is_up:
            self._link_state.send_database(neighbor)
            self._gossip.send_status([neighbor])
            self.publisher.send_state_to_neighbor(neighbor)

    def set_link_outage(self, has_outage: bool) -> None:
        """Report that all links have been silent for MIN_OUTAGE_S, or that one no longer is."""
        # The silence of a single link may be an outage of the neighbor.
        self.context.suspensions.set_link_outage(has_outage and len(self.neighbors.statuses) != 1)
        self.request_poll()

    def install_manifest(self, signed_manifest: bytes) -> None:
        self.manifests.install_manifest(signed_manifest)

    def request_poll(self) -> None:
        if not self._is_poll_requested:
            self._is_poll_requested, clock = True, self._host.clock
            is_limited = self._next_poll_at > 0 and not self._holder.is_due
            delay_s = max(0.0, self._next_poll_at - clock.get_time()) if is_limited else 0.0
            clock.call_later(delay_s, partial(self._run_requested_poll, self._next_poll_at))

    def _run_requested_poll(self, due_at: float) -> None:
        """A timer whose request another poll has served must not serve the next one early."""
        is_due = self._next_poll_at in (0.0, due_at) or self._holder.is_due
        if self._is_poll_requested and is_due:
            self._poll()

    def _poll(self) -> None:
        self._is_poll_requested, self._next_poll_at = False, 0.0
        now = self._host.clock.get_time()
        if self.diff_log.is_following and is_fast_walk(self.replica.latest.chain.tail):
            self._next_poll_at = now + MIN_LOG_POLL_INTERVAL_S
        self._detect_suspension(now)
        self._detect_congestion(now)
        self._advertise()
        # The order puts the handoff's critical path first.
        self._holder.poll()
        self.weights.follow_chain(self.replica.latest.chain, self.replica.is_caught_up)
        self._prioritize_vote()
        self.diff_log.poll()
        self._lookahead.poll()
        self._start_weights.poll()
        self._distributor.poll()
        self._receiver.poll()
        self._backup_writer.poll()
        self.weights.update_check.check_proposal(self.replica.latest)
        self._acceptor.poll()
        self._regenerator.poll()
        self._proposer.poll()
        self._weight_keeper.poll()
        self._coordinator.poll(self._quorum_reads.is_read_overdue)
        self._replacer.poll()
        self._rebuilder.poll()
        self.publisher.poll()
        self.weights.poll()
        self.provisional_guarantees.poll()
        self.reservations.poll()
        self._quorum_reads.poll()
        self.reads.poll()
        self._fork_checks.poll()
        self._gossip.poll()
        self._ledger_sync.poll()
        self._surveys.poll()
        self.recovery_planner.poll()
        self.replica.writer.poll()
        self.weights.collect_garbage(self._get_pinned_hashes)
        self._was_busy = self._is_busy()
        self.context.is_idle = not (self._was_busy or self._needs_round_results())
        interval_s = timeouts.BUSY_TICK_S if self._was_busy else timeouts.IDLE_TICK_S
        if now + interval_s < self._tick_at:
            self._schedule_tick(now + interval_s, now)

    def _schedule_tick(self, tick_at: float, now: float) -> None:
        self._tick_at = tick_at
        self._host.clock.call_later(tick_at - now, lambda: self._tick(tick_at))

    def _prioritize_vote(self) -> None:
        context, replica = self.context, self.replica
        if self.weights.is_disk_slow and context.site in list_slow_required_sites(
            context.topology, replica.anchor
        ):
            self.weights.store_urgently(replica.latest.chain)

    def _tick(self, tick_at: float) -> None:
        if tick_at != self._tick_at:
            return
        now, due_at = self._host.clock.get_time(), self._polled_at + timeouts.IDLE_TICK_S
        if self.context.is_idle:
            due_at = max(due_at, self.replica.committed_at + NEXT_ROUND_TIMEOUT_S)
        if now - tick_at <= MIN_TICK_DELAY_S:
            self._tick_at = float("inf")
            if due_at - now > timeouts.BUSY_TICK_S and not self._was_busy:
                self._schedule_tick(due_at, now)
                return
        self._poll()

    def _measure_silence(self, now: float) -> None:
        self._silence_s = max(self._silence_s, now - max(self._received_at, self._tick_at))
        self._received_at = now

    def _detect_suspension(self, now: float) -> None:
        context, delay_s = self.context, now - self._tick_at
        self._measure_silence(now)
        # A queue of messages also delays a tick. In the log, that shows as a lag instead.
        is_queued = self.diff_log.is_following and self._silence_s <= MIN_TICK_DELAY_S
        self._silence_s = 0.0
        if delay_s > MIN_TICK_DELAY_S:
            self._tick_at = float("inf")
            if not is_queued:
                context.suspensions.record_suspension(self._polled_at)
        if delay_s > timeouts.SUSPENSION_THRESHOLD_S:
            self._watchdog.restart_timeout()
            self._receiver.record_suspension()
            context.disk.record_suspension()
        self._polled_at = now

    def _detect_congestion(self, now: float) -> None:
        context, congestion = self.context, self.context.congestion
        if context.suspensions.is_measuring:
            congestion.discard_samples()
        if not congestion.has_late_samples:
            return
        neighbors = congestion.update_links(self.neighbors.list_live(), now)
        saturated = congestion.list_saturated(neighbors, now)
        self._link_state.advertise(congested_neighbors=neighbors, saturated_neighbors=saturated)

    def _awaits_save(self) -> bool:
        """Return whether a witness round will soon let this site acknowledge an update."""
        state = self.replica.state
        saves = (save for save in state.pending_saves.values() if save.is_committed)
        return (
            any(save.entry.record.slot > state.witnessed.slot for save in saves)
            and self.context.can_witness(state.anchor)
            and self._coordinator.find_coordinator() is not None
        )

    def _needs_round_results(self) -> bool:
        """Return whether the next tick is too late to act on the result of a witness round."""
        context, state = self.context, self.replica.state
        return (
            get_round_interval_s(context) < timeouts.IDLE_TICK_S
            or self.reservations.is_result_waiting
            or context.is_draining
            or state.needs_rejoin
            or bool(state.pending_saves)
        )

    def _is_busy(self) -> bool:
        return (
            self.replica.is_acceptor_site
            or not self.replica.is_caught_up
            or self._holder.is_busy
            or self._proposer.is_busy
            or self._replacer.is_candidate
            or self._rebuilder.is_busy
            or self.weights.is_busy
            or self._start_weights.is_busy
            or self.diff_log.is_following
            or self.diff_pool.is_busy
            or self._receiver.is_behind
            or self.reads.is_busy
            or self.context.suspensions.is_measuring
        )

    def _advertise(self) -> None:
        is_retired = self.context.upgrades.should_retire
        is_available = self.replica.is_caught_up and not (self.context.is_draining or is_retired)
        voter_id, state = self.replica.advertised_voter_id, self.replica.state
        can_write = self.replica.environment.can_write and self.manifests.save_loss_alarm is None
        is_founding = state.anchor.kind is Kind.GENESIS
        if state.identity.is_restored or (is_founding and self.context.has_spent_budget):
            self._link_state.advertise_extensions(may_have_run=True)
        is_durable = is_available and can_write and voter_id != 0
        has_slow_disk = self.weights.is_disk_slow
        is_ready = (
            is_durable
            and self._host.trainer.is_ready()
            and not self.context.visit_backoff.is_excluded_for_fault
        )
        has_recent_save = self._has_recent_save()
        is_deferring = self._receiver.is_behind or (has_slow_disk and self._should_defer_turn())
        is_saving = has_recent_save and is_ready and is_deferring
        self._link_state.advertise(
            is_trainable=is_ready and not is_saving,
            is_saving=is_saving,
            is_faulty=self.context.visit_backoff.fault is not None,
            is_stale=state.is_stale,
            is_catching_up=can_write and not (state.is_caught_up or state.is_stale),
            is_unstable=self.context.suspensions.is_unstable or is_retired,
            levels=self.context.upgrades.supported_levels,
            is_durable=is_durable,
            is_witness=can_write and not state.identity.has_lost_state,
            has_slow_disk=has_slow_disk,
            is_lagging=self._update_yielding() or self.diff_log.is_lagging,
            voter_id=voter_id,
            manifest_serial=self.manifests.get_stored_serial(),
        )

    def _update_yielding(self) -> bool:
        """A yielding site sets `is_lagging` too, so that release 0.6.0 picks the same successor."""
        suspensions, topology = self.context.suspensions, self.context.topology
        is_yielding = self.diff_log.lag.update_yielding(
            self.context.get_time(),
            lambda: self._coordinator.find_coordinator() == self.context.site,
            suspensions.is_unstable and suspensions.get_message_delay_s() > 0,
            lambda: sum(map(topology.is_yielding, self.replica.anchor.child_acceptor_sites)),
        )
        if is_yielding != self._was_yielding:
            self._was_yielding = is_yielding
            self._link_state.advertise_extensions(is_yielding=is_yielding)
        return is_yielding

    def _should_defer_turn(self) -> bool:
        """Return whether this site, whose disk is slow, stays off the route after its last token.

        Each token brings weights to store. A sequential private visit also writes its charge while
        it holds the token, which delays every trainable site with a faster disk.
        """
        if self.replica.state.pending_saves:
            return True
        context, topology = self.context, self.context.topology
        training = context.manifest.training
        if training.get_lookahead_depth(self.replica.anchor.update_count):
            return False
        return training.privacy.enabled and any(
            site != context.site and not topology.advertisements[site].has_slow_disk
            for site in topology.get_view().trainable
        )

    def _has_recent_save(self) -> bool:
        """Return whether the last token is recent enough for this site to stay off the route."""
        now, hashes = self.context.get_time(), self.replica.state.pending_saves.keys()
        if not hashes <= self._save_hashes:
            self._save_started_at, self._save_slot = now, self.replica.latest.chain.tail.slot
        self._save_hashes = hashes
        # Off the route, a site hears of records late, and the token runs ahead of them.
        max_count = get_max_excluded_turns(len(self.context.topology.static_view.members)) // 2
        slot_count = self.replica.anchor.slot - self._save_slot
        return now - self._save_started_at < MAX_EXCLUSION_S and slot_count < max_count

    def _get_pinned_hashes(self) -> list[bytes]:
        return [
            *self.replica.get_pinned_hashes(),
            *self.diff_log.list_pinned_hashes(),
            *self._weight_keeper.list_pinned_hashes(),
            *self._replacer.list_pinned_hashes(),
            *self._rebuilder.list_pinned_hashes(),
            *self.publisher.archive.get_pinned_hashes(),
        ]

    def _receive_token_tail(self, origin: int, message: TokenTail) -> None:
        if proposal := expand_token_tail(message, self.replica.committed):
            self._receive_proposal(origin, Propose(proposal, is_repeat=False))

    def _receive_proposal(self, origin: int, message: Propose) -> None:
        replica, proposal = self.replica, message.proposal
        ready = replica.apply_input(ReceiveProposal(origin, proposal, message.is_repeat))
        if not ready.is_chain_refused:
            self.diff_log.observe_chain(proposal.chain)
            self.weights.expect_diff(origin, message)
            if proposal.rebase(replica.committed) is not None:
                self.weights.observe_proposal(message, replica.latest.chain)
