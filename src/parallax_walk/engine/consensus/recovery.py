"""Planning a recovery, for a walk that cannot resume by itself."""

from collections.abc import Callable, Mapping, Sequence, Set
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.recovery_histories import (
    get_legacy_generation,
    get_lossy_generation,
    is_history_ambiguous,
    list_recovery_ids,
    select_history,
)
from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.rebuilder import Rebuilder
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.consensus.source_failures import Departures
from parallax_walk.engine.consensus.surveys import Survey, Surveys
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import AncestryRequest
from parallax_walk.engine.reservations.stored_table import StoredTable
from parallax_walk.engine.versions.archive import Archive
from parallax_walk.engine.visits.committee import create_committee
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import (
    Fork,
    is_abandoned,
    is_ancestry_hidden,
    is_same_history,
    list_kept_elections,
)
from parallax_walk.protocol.inventory import (
    Inventory,
    Provenance,
    WeightLabel,
    create_label,
    get_recovery_id,
    list_record_labels,
    list_unknown_hashes,
)
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.protocol.messages import AncestryReply
from parallax_walk.protocol.quorums import has_replacement_quorum
from parallax_walk.protocol.records import LedgerRow, Record, RecoveryDetails
from parallax_walk.protocol.recovery import (
    NO_CHOICES,
    create_recovery_entry,
    describe_recovery,
    explain_loss,
    is_order_obsolete,
    list_intact_sites,
    may_have_unfenced_quorum,
    record_last_saved_step,
    select_recovered_chain,
)
from parallax_walk.protocol.reports import SiteReport
from parallax_walk.protocol.startup import is_anchor_extended
from parallax_walk.protocol.steps import compute_step_offset
from parallax_walk.protocol.surviving_weights import (
    RecoveryPoint,
    drop_abandoned_weights,
    list_kept_versions,
    select_recovery_point,
)
from parallax_walk.status import RecoveryPlan
from parallax_walk.storage.store import Store
from parallax_walk.walk.placement import choose_initial_acceptors

PlanCallback = Callable[[RecoveryPlan | ConfigurationError], None]
# The newest ledger rows that are searched for weights whose step no site knows.
MAX_SEARCHED_ROW_COUNT = 10_000
# With the wait for leases, this stays below the client's timeout. The rebuild itself continues.
REBUILD_TIMEOUT_S = 60.0


class _Request(NamedTuple):
    survey: Survey
    deadline: float
    callback: PlanCallback
    # Whether it repeats a request that waited for leases to expire.
    has_waited: bool
    # When the operator asked.
    opened_at: float


class _LedgerSearch(NamedTuple):
    labels: list[WeightLabel]
    # After a fork, records of this site's history that show its elections.
    records: Sequence[Record] = ()


class RecoveryPlanner:
    """Asks every reachable site what it still has, once a majority has stopped voting."""

    def __init__(
        self,
        context: Context,
        replica: Replica,
        surveys: Surveys,
        archive: Archive,
        table: StoredTable,
        rebuilder: Rebuilder,
    ) -> None:
        self._context = context
        self._replica = replica
        self._surveys = surveys
        self._archive = archive
        self._table = table
        self._rebuilder = rebuilder
        # The requests that survey again when the running rebuild has ended.
        self._suspended_requests: list[_Request] = []
        self._requests: list[_Request] = []
        # By generation and site, when the leases that the site granted before have expired.
        self._lease_expiry_times: dict[tuple[int, int], float] = {}
        # By site, whether its ledger contains this site's anchor, although its own hides that.
        self._is_descendant: dict[int, bool] = {}
        self._ancestry_requested_at = float("-inf")
        self._departures = Departures(context)
        context.network.subscribe(AncestryReply, self._receive_ancestry)

    def plan_recovery(self, callback: PlanCallback) -> None:
        if not (self._rebuilder.is_busy or self._requests or self._suspended_requests):
            # Every site that answers is asked for its files, whatever it failed to deliver before.
            self._rebuilder.failures.clear_failures(is_recovering=True)
        self._open_request(callback, False, self._context.get_time())

    def _open_request(self, callback: PlanCallback, has_waited: bool, opened_at: float) -> None:
        self._is_descendant.clear()
        survey = self._surveys.open_survey(self._context.manifest.generation)
        deadline = self._context.get_time() + timeouts.SURVEY_TIMEOUT_S
        self._requests.append(_Request(survey, deadline, callback, has_waited, opened_at))

    def poll(self) -> None:
        self._departures.observe_sites(self._replica.state.is_fenced)
        for request in list(self._suspended_requests):
            if self._context.get_time() - request.opened_at > REBUILD_TIMEOUT_S:
                self._suspended_requests.remove(request)
                request.callback(
                    ConfigurationError(
                        f"this site is {self._rebuilder.describe_progress()}; run the command again"
                    )
                )
            elif not self._may_get_newer_weights():
                self._suspended_requests.remove(request)
                self._open_request(request.callback, request.has_waited, request.opened_at)
        for request in list(self._requests):
            survey = request.survey
            reports = self._surveys.get_reports(survey)
            is_complete = self._context.topology.get_view().reachable <= reports.keys()
            if unverified_sites := self._list_unverified_sites(reports):
                self._request_ancestry(unverified_sites)
                is_complete = False
            if is_complete or self._context.get_time() >= request.deadline:
                self._requests.remove(request)
                inventories = self._list_inventories(survey)
                error = self._find_unverified_ledger(survey) or self._find_descendant(reports)
                self._surveys.close_survey(survey)
                finish = partial(self._finish_request, request, reports, inventories)
                hashes, fork = list_unknown_hashes(inventories.values()), self._find_fork()
                if error is not None:
                    request.callback(error)
                elif hashes or fork is not None:
                    disk, anchor = self._context.host.disk, self._replica.anchor
                    self._context.disk.run_read(
                        partial(_search_ledger, disk.store, hashes, anchor, fork), finish
                    )
                else:
                    finish(_LedgerSearch([]))

    def _may_get_newer_weights(self) -> bool:
        is_rebuilding = self._rebuilder.is_busy or self._rebuilder.failures.is_retry_pending()
        return is_rebuilding or self._departures.is_return_awaited()

    def _list_hidden_sites(self, reports: Mapping[int, SiteReport]) -> list[int]:
        """After a fork, return the sites that are too many elections ahead to show their side."""
        return [
            site
            for site, report in sorted(reports.items())
            if self._replica.state.fork is not None
            and is_ancestry_hidden(self._replica.anchor, report.acceptor.chain.anchor)
        ]

    def _list_unverified_sites(self, reports: Mapping[int, SiteReport]) -> list[int]:
        sites = self._list_hidden_sites(reports)
        return [site for site in sites if site not in self._is_descendant]

    def _request_ancestry(self, sites: list[int]) -> None:
        now = self._context.get_time()
        if now - self._ancestry_requested_at >= timeouts.SURVEY_RESEND_INTERVAL_S:
            self._ancestry_requested_at = now
            for site in sites:
                self._context.network.send(site, AncestryRequest(self._replica.anchor.slot))

    def _receive_ancestry(self, origin: int, reply: AncestryReply) -> None:
        if self._requests and reply.slot == self._replica.anchor.slot:
            self._is_descendant[origin] = is_anchor_extended(self._replica.anchor, reply)
            self._context.request_poll()

    def _find_descendant(self, reports: Mapping[int, SiteReport]) -> ConfigurationError | None:
        """Return an error if a hidden site continues this ledger, or has not said whether."""
        for site in self._list_hidden_sites(reports):
            if site not in self._is_descendant:
                return ConfigurationError(
                    f"{self._context.get_site_id(site)} has not answered which of the two "
                    "histories it has; run the command again, or first stop its node"
                )
            if self._is_descendant[site]:
                return self._create_prefix_error(site, reports[site].acceptor.chain.tail)
        return None

    def _create_prefix_error(self, site: int, tail: Record) -> ConfigurationError:
        return ConfigurationError(
            "the ledger has two histories, and this site's ledger ends at step "
            f"{self._replica.anchor.step}, which {self._context.get_site_id(site)} continues to "
            f"step {tail.step}; run the command again with the --url of the site with the highest "
            "slot in the history that you keep"
        )

    def _find_fork(self) -> Fork | None:
        """Return the site's fork, or else two recovery records with the anchor's recovery id."""
        rows = [
            LedgerRow(history.entry.record, None)
            for history in self._context.manifest.recovery_histories
            if get_recovery_id(history.entry.record) == get_recovery_id(self._replica.anchor)
        ]
        rows.sort(key=lambda row: row.record.slot)
        return self._replica.state.fork or (Fork(rows[0], rows[1]) if len(rows) > 1 else None)

    def _find_unverified_ledger(self, survey: Survey) -> ConfigurationError | None:
        """Return an error if a plan would abandon a newer ledger that this site cannot adopt."""
        state = self._replica.state
        _, replies, anchors = state.surveys[survey.survey_id]
        if not (sites := sorted(anchors.keys() - replies.keys())):
            return None
        site = max(sites, key=lambda item: anchors[item].slot)
        site_id = self._context.get_site_id(site)
        return ConfigurationError(
            f"{site_id} is at step {anchors[site].step}, and no ledger rows have shown that it "
            f"continues this site's step {state.anchor.step}; run the command again with the --url "
            f"of {site_id}. To abandon the later steps instead, first stop the nodes of "
            f"{', '.join(map(self._context.get_site_id, sites))}"
        )

    def _list_inventories(self, survey: Survey) -> dict[int, Inventory]:
        state = self._replica.state
        return {
            site: reply.inventory
            for site, reply in sorted(state.surveys[survey.survey_id].replies.items())
            if self._has_own_history(reply.report.acceptor.chain.anchor)
        }

    def _has_own_history(self, anchor: Record) -> bool:
        """After a fork or conflicting recoveries, `anchor` must show this site's history."""
        state, manifest = self._replica.state, self._context.manifest
        if any(is_history_ambiguous(manifest, item) for item in (state.anchor, anchor)):
            return is_same_history(anchor, state.anchor)
        own, other = (select_history(manifest, item).recovery for item in (state.anchor, anchor))
        return own == other and (state.fork is None or is_same_history(anchor, state.anchor))

    def _check_descendants_kept(
        self, reports: Mapping[int, SiteReport], choices: RecoveryDetails
    ) -> None:
        """Raise ConfigurationError if `choices` abandon later updates of this site's own history.

        After a fork alarm a site adopts no later election, so its ledger can be a mere prefix.
        """
        anchor = self._replica.anchor
        for site, report in reports.items():
            chain = report.acceptor.chain
            if (
                chain.anchor.position > anchor.position
                and chain.tail.total_update_count > anchor.total_update_count
                and is_abandoned(chain.tail, choices)
            ):
                raise self._create_prefix_error(site, chain.tail)

    def _describe_discarded_history(self, reports: Mapping[int, SiteReport]) -> str:
        return (
            "Two copies of the authority signed recoveries. This keeps the history of "
            f"{self._context.get_site_id(self._context.site)}; the other's updates and versions "
            f"are lost. {self._describe_other_sites(reports)}"
        )

    def _describe_other_sites(
        self, reports: Mapping[int, SiteReport], lagging_sites: Set[int] = frozenset()
    ) -> str:
        get_site_id = self._context.get_site_id
        anchors = {
            site: anchor
            for site, report in sorted(reports.items())
            if not self._has_own_history(anchor := report.acceptor.chain.anchor)
            and site not in lagging_sites
        }
        if not anchors:
            return "No answering site has them."
        site = max(anchors, key=lambda item: anchors[item].step)
        return (
            f"{len(anchors)} of {len(reports)} answering sites have them, up to step "
            f"{anchors[site].step} (update {anchors[site].total_update_count}) at "
            f"{get_site_id(site)}, whose --url keeps them instead."
        )

    def _finish_request(
        self,
        request: _Request,
        reports: dict[int, SiteReport],
        inventories: Mapping[int, Inventory],
        search: _LedgerSearch | ParallaxError,
    ) -> None:
        """Deliver the plan, or survey again once no acceptor can have a lease any more."""
        context, survey, callback = self._context, request.survey, request.callback
        try:
            if isinstance(search, ParallaxError):
                raise ConfigurationError(f"this site cannot read its ledger: {search}")
            members = context.topology.get_view().members
            newest = select_recovered_chain(
                self._replica.state, survey.min_generation, reports, members
            )
            plan = self._create_plan(newest, reports, inventories, search)
        except ConfigurationError as error:
            callback(error)
            return
        if plan is None:
            self._suspended_requests.append(request)
            return
        now = context.get_time()
        expiries = {
            site: self._lease_expiry_times.setdefault(
                (survey.min_generation, site), now + RECOVERY_DELAY_S
            )
            for site in sorted(reports)
        }
        fenced = list(expiries)
        has_conflict = bool(context.manifest.conflicting_recoveries)
        if may_have_unfenced_quorum(
            self._replica.state, newest, reports, context.member_list, has_conflict
        ):
            fenced = [site for site, expiry in expiries.items() if expiry <= now]
        has_majority = 2 * len(members & set(fenced)) > len(members)
        # A site that first answers during the wait does not prolong it.
        if len(fenced) == len(reports) or (request.has_waited and has_majority):
            callback(replace(plan, fenced_sites=tuple(fenced)))
        else:
            retry = partial(self._open_request, callback, True, request.opened_at)
            context.host.clock.call_later(max(expiries.values()) - now, retry)

    def _create_plan(
        self,
        newest: Chain,
        reports: dict[int, SiteReport],
        site_inventories: Mapping[int, Inventory],
        search: _LedgerSearch,
    ) -> RecoveryPlan | None:
        """Return None to survey again: after a rebuild, or the restart of a site."""
        context = self._context
        manifest = select_history(context.manifest, self._replica.anchor)
        view = context.topology.get_view()
        sources = {
            weights_hash: site
            for site in sorted(reports)
            for weights_hash in reports[site].weights_hashes
        }
        # Every site can derive these.
        sources.setdefault(manifest.genesis.weights_hash, context.site)
        state = self._replica.state
        previous = manifest.recovery.record if manifest.recovery else None
        listed = [manifest.genesis.published, *self._archive.versions]
        choices = _create_choices(manifest, self._find_fork(), [*search.records, newest.tail])
        inventories = drop_abandoned_weights(site_inventories.values(), choices, previous)
        point = RecoveryPoint(newest.entries[-1], create_label(newest.tail))
        rebuildable = dict.fromkeys(self._rebuilder.find_rebuildable_weights(reports), context.site)
        is_available = (
            newest.tail.weights_hash in sources or newest.tail.weights_hash in rebuildable
        )
        if not is_available or explain_loss(
            state, newest, point.weights, reports, context.member_list
        ):
            labels = [*search.labels, *map(create_label, listed)]
            if previous and not is_history_ambiguous(manifest, state.anchor):
                labels += list_record_labels(previous)
            point = select_recovery_point(newest, inventories, labels, rebuildable | sources)
        parent, weights = point.parent.record, point.weights
        if weights.weights_hash not in sources:
            self._rebuilder.start_rebuild(weights.weights_hash, reports, weights)
            return None
        if not is_available and self._departures.is_return_awaited():
            return None
        if self._find_fork() is not None:
            self._check_descendants_kept(
                {site: reports[site] for site in site_inventories}, choices
            )
        loss = explain_loss(state, newest, weights, reports, context.member_list)
        loss = loss or self._table.explain_gap()
        if manifest.conflicting_recoveries:
            loss = self._describe_discarded_history(reports)
        elif state.fork is not None:
            # This site's ledger shows the side of a site that is too far behind to show it itself.
            lagging_sites = {
                site
                for site, report in reports.items()
                if is_ancestry_hidden(anchor := report.acceptor.chain.anchor, state.anchor)
                and not is_abandoned(anchor, choices)
            }
            loss = f"{loss} {self._describe_other_sites(reports, lagging_sites)}"
        versions = list_kept_versions([*listed, parent.published], inventories, weights, previous)
        if not any(item.run == weights.run and item.weights_hash in sources for item in versions):
            versions.append(manifest.create_initial_version(weights.run, weights.step_offset))
            sources.setdefault(versions[-1].weights_hash, context.site)
        order, dropped_serial, order_notice = manifest.rollback, 0, ""
        if loss is not None and order is not None and order.serial > parent.rollback_serial:
            kept_hashes = sources.keys() & {item.weights_hash for item in versions}
            # It would only give these weights a step above those of backups that are found later.
            is_redundant = order.version.weights_hash == weights.weights_hash and not (
                order.is_import or parent.review.held
            )
            if is_redundant or is_order_obsolete(
                point, order.is_import or order.version.weights_hash in kept_hashes
            ):
                dropped_serial = order.serial
            else:
                order_notice = (
                    f" The rollback or import of manifest {order.serial} is then carried out, "
                    "unless you cancel it."
                )
        steps = [label.step for item in site_inventories.values() for label in item.labels]
        steps += (report.latest.chain.tail.step for report in reports.values())
        steps += (history.entry.record.step for history in manifest.recovery_histories)
        known_step = max(newest.tail.step, *steps)
        if not manifest.conflicting_recoveries:
            choices = record_last_saved_step(choices, state, newest, reports, context.member_list)
        entry = create_recovery_entry(
            point,
            versions,
            loss,
            sources,
            create_committee(context, choose_initial_acceptors(view), parent),
            manifest.generation,
            manifest.serial,
            compute_step_offset(context.host.clock.get_unix_time(), known_step),
            dropped_serial,
            choices,
            get_lossy_generation(manifest),
            (context.member_list,),
            order.version.weights_hash if order and dropped_serial else None,
            is_founding=not has_replacement_quorum([view.members], list_intact_sites(reports)),
        )
        summary = describe_recovery(entry.record)
        if weights.provenance is Provenance.UNKNOWN:
            summary += (
                f" Step {weights.step} is an estimate: the weights are the newest file of "
                f"{context.get_site_id(entry.record.author)}, which no surviving record names."
            )
        unordered_hashes = point.unordered_hashes | {
            # Files that are newer than their site's ledger cannot show which history they are of.
            label.weights_hash
            for inventory in site_inventories.values()
            for label in inventory.labels
            if state.fork is not None
            and label.weights_hash in sources
            and label.step > weights.step
            and label.origin is not None
            and is_abandoned(label.origin, choices)
        }
        if unordered_sites := [
            context.get_site_id(site)
            for site in sorted({sources[item] for item in unordered_hashes if item in sources})
        ]:
            summary += (
                f" {', '.join(unordered_sites)} also store weights that may be newer: no record "
                "names them, or they remained when a backup was restored over them. They will be "
                "deleted, so first copy those state directories if you may need them."
            )
        if loss is not None:
            summary += self._describe_unused_sites(reports)
        summary += order_notice
        return RecoveryPlan(entry, loss is not None, summary, newest.anchor.manifest_serial)

    def _describe_unused_sites(self, reports: Mapping[int, SiteReport]) -> str:
        context = self._context
        groups = {
            "These reachable sites did not answer": (
                context.topology.get_view().reachable - reports.keys()
            ),
            "These sites have weight files that they cannot read": {
                site for site, report in reports.items() if report.unreadable_file_count
            },
            "These sites did not deliver the files that they listed": (
                self._rebuilder.failures.list_failed_sites()
            ),
        }
        return "".join(
            f" {cause}, and may have newer weights: "
            f"{', '.join(map(context.get_site_id, sorted(sites)))}."
            for cause, sites in groups.items()
            if sites
        )


def _create_choices(
    manifest: Manifest, fork: Fork | None, records: list[Record]
) -> RecoveryDetails:
    """Return details that keep the history of `manifest.recovery` and of `records`."""
    choices = (manifest.recovery.record.recovery if manifest.recovery else None) or NO_CHOICES
    choices = replace(choices, legacy_generation=get_legacy_generation(manifest))
    if histories := manifest.recovery_histories:
        choices = replace(choices, earlier_recovery_ids=list_recovery_ids(histories[0]))
    if manifest.conflicting_recoveries:
        choices = replace(choices, reconciled_generation=manifest.generation)
    elections = list_kept_elections(records, fork) if fork else ()
    return replace(choices, kept_elections=choices.kept_elections + elections)


def _search_ledger(
    store: Store, hashes: Set[bytes], anchor: Record, fork: Fork | None
) -> _LedgerSearch:
    rows = store.read_rows(max(1, anchor.slot + 1 - MAX_SEARCHED_ROW_COUNT), MAX_SEARCHED_ROW_COUNT)
    records = [row.record for row in rows]
    labels = [create_label(item, item) for item in records if item.weights_hash in hashes]
    if fork is None:
        return _LedgerSearch(labels)
    for side in (fork.own_row, fork.other_row):
        records += (row.record for row in store.read_rows(side.record.slot, 1))
    return _LedgerSearch(labels, records)
