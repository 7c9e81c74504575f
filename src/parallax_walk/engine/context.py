"""The identity, manifest and services that all of a site's components share."""

from collections import Counter
from collections.abc import Callable
from random import Random

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import TrainingSettings
from parallax_walk.engine.disk_queue import DiskQueue
from parallax_walk.engine.events import Event
from parallax_walk.engine.host import Host
from parallax_walk.engine.overload import OverloadMonitor
from parallax_walk.engine.routing.congestion import CongestionMonitor
from parallax_walk.engine.routing.network import Network
from parallax_walk.engine.suspensions import SuspensionMonitor
from parallax_walk.engine.upgrades import Upgrades
from parallax_walk.engine.visits.backoff import VisitBackoff
from parallax_walk.protocol import quorums
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.records import Certificate, Holder, MemberList, Record, Voter
from parallax_walk.protocol.verification import verify_certificate
from parallax_walk.walk.tour import TourOrders

RECENT_MANIFEST_COUNT = 16


class Context:
    """`request_poll` asks for a pass in which every component acts on the current state."""

    def __init__(
        self,
        host: Host,
        site: int,
        manifest: Manifest,
        request_poll: Callable[[], None],
        backup_design: BackupDesign,
    ) -> None:
        self.backup_design = backup_design
        self.host = host
        self.site = site
        # The settings and the number of weights under the newest manifests, by serial.
        self.recent_training: dict[int, tuple[TrainingSettings, int]] = {}
        self.set_manifest(manifest)
        self.request_poll = request_poll
        self.get_time = host.clock.get_time
        self.holder = Holder(site, host.boot_id)
        # The replica keeps these equal to those of its state.
        self.voter, self.witnessed = Voter(site, 0), manifest.genesis
        self.network = Network(host, site, manifest)
        self.topology = self.network.topology
        self._tour_orders = TourOrders(self.topology.static_view)
        self.upgrades = Upgrades(self.topology, manifest, self.get_time)
        self.disk = DiskQueue(host)
        self.random = Random(host.boot_id)
        self.visit_backoff = VisitBackoff(self.get_time)
        self.suspensions = SuspensionMonitor(self.get_time)
        self.overload = OverloadMonitor()
        self.congestion = CongestionMonitor()
        self.event_counts: Counter[str] = Counter()
        # Set when the process is about to stop and must hand on its duties.
        self.is_draining = False
        # Whether the last poll found no duty, and nothing that waits for a witness round.
        self.is_idle = False
        # Set while the trainer works on this site's next visit, or has finished it.
        self.has_early_visit = False
        # Set while this site holds manifests of two histories, or saves that a recovery has
        # dropped unannounced. It then neither votes nor serves.
        self.manifest_conflict: str | None = None
        # Whether the site's budget files show releases, and a start in this consortium.
        self.has_spent_budget = False
        # The newest batch of reservations that a record may name, followed by its ancestors.
        self.announced_batch_ids: tuple[int, ...] = ()
        self._last_id = host.boot_id

    def set_manifest(self, manifest: Manifest) -> None:
        self.manifest, self.manifest_identifier = manifest, manifest.identifier
        self.recent_training[manifest.serial] = manifest.training, manifest.model.parameter_count
        self.recent_training = dict([*self.recent_training.items()][-RECENT_MANIFEST_COUNT:])
        # The last result of `recipients.has_log`, with its chain.
        self.log_check: tuple[Chain | None, bool] = None, False
        # An estimate of the encoded size of complete weights, in bytes.
        self.snapshot_size = manifest.model.parameter_count
        self.site_keys = [site.public_keys for site in manifest.sites]
        self.member_list = manifest.member_list

    @property
    def tour_orders(self) -> TourOrders:
        if self._tour_orders.static_view is not self.topology.static_view:
            self._tour_orders = TourOrders(self.topology.static_view)
        return self._tour_orders

    def plan_memberships(self, parent: Record) -> tuple[MemberList, ...]:
        """Return the lists of members for a child of `parent` under the current manifest."""
        witnesses, durable = self.topology.get_witnesses(), self.topology.get_view().durable
        return quorums.plan_memberships(
            parent, self.witnessed, self.member_list, witnesses, durable
        )

    def can_witness(self, record: Record) -> bool:
        """Return whether the reachable members are a witness quorum for `record`."""
        memberships = quorums.list_memberships(record, self.member_list)
        return quorums.has_witness_quorum(memberships, self.topology.get_witnesses())

    def create_id(self) -> int:
        """Return an increasing id that no earlier process of this site has used."""
        self._last_id += 1
        return self._last_id

    def get_site_id(self, site: int) -> str:
        return self.manifest.sites[site].site_id

    def verify_certificate(self, record: Record, certificate: Certificate) -> None:
        verify_certificate(record, certificate, self.site_keys, self.host.signer.verify_signature)

    def log_event(self, event: Event) -> None:
        self.event_counts[event.name] += 1
        self.host.log_event(event)
