"""The manifest: the consortium's members, links and settings, signed by its authority."""

from typing import Literal, NamedTuple

import msgspec

from parallax_walk.config.evaluation import EvaluationSettings
from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Entry, MemberList, Position, Record
from parallax_walk.protocol.versions import RunStart, Version

MANIFEST_FORMAT_VERSION = 1

Policy = Literal["sweep", "metropolis", "simple"]
RegionMixing = Literal["adaptive", "skewed", "alternate", "local"]
Placement = Literal["spread", "route"]


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A member. Its index in `Manifest.sites` never changes; a removed site stays listed.

    `public_keys` holds raw Ed25519 keys, oldest first. The last one authenticates links, and
    the others still verify old votes. A site whose `address` is None only dials out.
    """

    site_id: str
    region: str
    public_keys: tuple[bytes, ...]
    address: str | None = None
    uplink_mbit_s: float | None = None
    removed: bool = False
    # `Manifest.generation` when the site was added.
    joined_generation: int = 0
    # How often `reconcile` gave it a new index, under which no member has its earlier spending.
    move_count: int = 0


class Link(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Two neighbors, by site index. The rate and round trip guide routing and pacing."""

    a: int
    b: int
    mbit_s: float | None = None
    rtt_ms: float = 10.0


class WalkSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    policy: Policy = "sweep"
    placement: Placement = "spread"
    publish_interval_s: float = 120.0
    visit_deadline_s: float = 30.0
    paused: bool = False
    # Sites that must be ready to train before the first visit. None means a majority.
    start_site_count: int | None = None
    # Uncommitted records that the token may run ahead of its newest certificate.
    max_slots_in_flight: int = 16
    # Upper limit on the upcoming sites that receive weights before their visit.
    max_prefetch_depth: int = 16
    # How often the sweep changes region. "adaptive" measures whether regions differ, and then
    # takes the route of "skewed" or of "local". Those two save its first 50 visits if the answer
    # is known, and are off because a wrong answer costs handoff time or up to twice the visits.
    # "alternate" changes region at every visit, which doubles the time on the links for good; set
    # it if visits take so long that handoffs do not matter. See journal/region-mixing.md.
    region_mixing: RegionMixing = "adaptive"


class Rollback(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An order, issued in manifest `serial`, to commit the weights of `version` as a new step."""

    serial: int
    version: Version
    # True if the weights come from `parallax import`, for which the walk waits.
    is_import: bool = False

    def describe_order(self) -> str:
        return "an import" if self.is_import else f"a rollback to step {self.version.step}"


class Run(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The training of one adapter, ordered in manifest `serial`. The default is the first run.

    Records name it by `run_id`, which is random, because two copies of the authority can each start
    a second run. Its initial weights follow from that, the model and `training`.
    """

    run_id: int = 0
    serial: int = 0
    weights_hash: bytes = b""
    training: TrainingSettings | None = None


class RunModel(NamedTuple):
    run: Run
    model: ModelSpec


class ManifestIdentifier(NamedTuple):
    serial: int
    digest: bytes

    def __str__(self) -> str:
        return f"{self.serial} ({self.digest.hex()[:8]})"


class RecoveryHistory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `recovery` and the `earlier_recovery_positions` of a manifest."""

    entry: Entry
    earlier_positions: tuple[Position, ...]


class Manifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A manifest that lists this one among its `ancestors` replaces it.

    Nodes take no part in a recovery generation below `generation`. `recovery` is the first
    record of the newest generation that has been started.
    """

    name: str
    serial: int
    genesis: Record
    sites: tuple[Site, ...]
    links: tuple[Link, ...]
    model: ModelSpec
    training: TrainingSettings
    walk: WalkSettings
    revoked_certificate_serials: tuple[str, ...] = ()
    rollback: Rollback | None = None
    generation: int = 0
    recovery: Entry | None = None
    format_version: int = MANIFEST_FORMAT_VERSION
    evaluation: EvaluationSettings = EvaluationSettings()
    # Public texts on which versions are evaluated instead of the sites' held-out notes. An
    # example has the encoding of the notes store.
    evaluation_texts: tuple[str, ...] = ()
    # No certificate of these keys is valid, whichever copy of the authority issued it.
    revoked_public_keys: tuple[bytes, ...] = ()
    # Every earlier manifest, oldest first.
    ancestors: tuple[ManifestIdentifier, ...] = ()
    # The positions of the recovery records from which `recovery` descends, oldest first.
    earlier_recovery_positions: tuple[Position, ...] = ()
    # The settings of the first manifest, from which the genesis weights follow. None in that one.
    initial_training: TrainingSettings | None = None
    # Recoveries that other copies of the authority signed. The next recovery keeps one history.
    conflicting_recoveries: tuple[RecoveryHistory, ...] = ()
    # The sites since whose addition no manifest has weakened the privacy guarantee.
    unweakened_site_ids: tuple[str, ...] = ()
    # The versions that every site keeps, and those that no site serves. Both are sorted by step.
    retained_versions: tuple[VersionOrder, ...] = ()
    withdrawn_versions: tuple[VersionOrder, ...] = ()
    # The level to which the walk moves once enough sites support it. It never falls.
    protocol_level: int = 1
    # In DER: the CA's successors, oldest first, and the sites' renewed certificates.
    ca_certificates: tuple[bytes, ...] = ()
    certificates: tuple[bytes, ...] = ()
    # The run that `model` and `training` describe, and those before it, oldest first.
    run: Run = Run()
    earlier_runs: tuple[RunModel, ...] = ()
    # The hash of the signed text, set by decoding. It is empty within that text.
    digest: bytes = b""

    @property
    def identifier(self) -> ManifestIdentifier:
        return ManifestIdentifier(self.serial, self.digest)

    @property
    def member_list(self) -> MemberList:
        removed_sites = tuple(index for index, site in enumerate(self.sites) if site.removed)
        return MemberList(len(self.sites), removed_sites)

    @property
    def runs(self) -> dict[int, RunModel]:
        """All runs by id, oldest first."""
        items = *self.earlier_runs, RunModel(self.run, self.model)
        return {item.run.run_id: item for item in items}

    @property
    def max_parameter_count(self) -> int:
        return max(item.model.parameter_count for item in self.runs.values())

    def get_run_number(self, start: RunStart) -> int | None:
        """Count from 1. Return None for a run that a later manifest has ordered."""
        return next((n for n, key in enumerate(self.runs, 1) if key == start.run_id), None)

    def get_run(self, start: RunStart) -> RunModel:
        if (item := self.runs.get(start.run_id)) is None:
            raise ConfigurationError(
                f"these weights belong to a run that manifest {self.serial} does not list; "
                "push the newest manifest to this site"
            )
        return item

    def create_initial_version(self, start: RunStart, step_offset: int = 0) -> Version:
        weights_hash = self.get_run(start).run.weights_hash or self.genesis.weights_hash
        step = step_offset + start.update_offset
        return Version(step, weights_hash, 0, step_offset=step_offset, run=start)

    def is_privacy_unweakened(self, site_id: str) -> bool:
        """Return whether no manifest since the addition of `site_id` can have been stricter."""
        return self.serial == 1 or site_id in self.unweakened_site_ids

    @property
    def started_generation(self) -> int:
        return max((item.entry.record.generation for item in self.recovery_histories), default=0)

    @property
    def recovery_histories(self) -> list[RecoveryHistory]:
        if self.recovery is None:
            return []
        own = RecoveryHistory(self.recovery, self.earlier_recovery_positions)
        return [own, *self.conflicting_recoveries]

    @property
    def recovery_positions(self) -> tuple[Position, ...]:
        """Each of these abandons the records of earlier generations from its slot on."""
        if self.recovery is None:
            return ()
        return *self.earlier_recovery_positions, self.recovery.record.position

    def is_admitted(self, site: Site) -> bool:
        return not site.removed and site.public_keys[-1] not in self.revoked_public_keys

    def is_revoked(self, certificate_serial: str, public_key: bytes) -> bool:
        return (
            certificate_serial in self.revoked_certificate_serials
            or public_key in self.revoked_public_keys
        )
