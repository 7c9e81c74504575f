"""What a site reports about itself and the walk. The analyst's client imports it."""

from datetime import datetime
from enum import StrEnum

import msgspec

from parallax_walk.protocol.records import Entry
from parallax_walk.training.contribution import BudgetStatus, Contribution

REKEY_FIX = "run `parallax site rekey`, and send the request to the authority"


class PauseCause(StrEnum):
    REMOVED = "removed"
    REVOKED = "revoked"
    OUTDATED_RELEASE = "outdated_release"
    MANIFEST_CONFLICT = "manifest_conflict"
    FORK = "fork"
    NEEDS_RECOVERY = "needs_recovery"
    NOT_CAUGHT_UP = "not_caught_up"
    NO_MAJORITY = "no_majority"
    NO_QUORUM = "no_quorum"
    NO_EVIDENCE = "no_evidence"
    NO_WEIGHTS = "no_weights"
    ORDERED = "ordered"
    DAMAGED_VERSIONS = "damaged_versions"
    AWAITS_IMPORT = "awaits_import"
    AWAITS_RUN = "awaits_run"
    NO_TRAINER = "no_trainer"
    SKIPPED_VISITS = "skipped_visits"
    UNKNOWN = "unknown"


class RecoveryPlan(msgspec.Struct, frozen=True):
    entry: Entry
    may_have_lost_saved_updates: bool
    explanation: str
    # The serial in the newest committed record. No earlier manifest can commit another.
    committed_manifest_serial: int = 0
    # The sites that have stopped voting, and whose grants no acceptor can use any more.
    fenced_sites: tuple[int, ...] = ()


class SiteStatus(msgspec.Struct, frozen=True):
    site_id: str
    region: str
    is_reachable: bool
    is_trainable: bool
    manifest_serial: int
    live_neighbors: list[str]
    # False also while its disk takes no writes, or the committee names it under a former voter id.
    # A site that only has to catch up counts as able to vote.
    can_vote: bool = True
    # The lowest and highest level of its release when it was last seen, if this node has seen it.
    protocol_levels: tuple[int, int] | None = None


class MemberReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a site tells the other members about itself. `problems` are fixed codes."""

    release: str
    max_protocol_level: int
    manifest_serial: int
    certificate_expiry: datetime | None = None
    # None without privacy.
    spent_share: float | None = None
    problems: tuple[str, ...] = ()


class FleetSite(msgspec.Struct, frozen=True):
    """A member as one node sees it. The fields of its report are None if it did not answer."""

    site_id: str
    region: str
    # The most severe first, each as a code and its explanation.
    problems: dict[str, str]
    # Since its newest update in the recent ledger, or None if it has none there.
    update_age_s: float | None = None
    release: str | None = None
    max_protocol_level: int | None = None
    manifest_serial: int | None = None
    certificate_expiry: datetime | None = None
    spent_share: float | None = None


class VersionStatus(msgspec.Struct, frozen=True):
    """A published version on this site's disk. The loss is that of its own weights."""

    step: int
    weights_hash: str
    held_out_loss: float | None
    is_best: bool
    # The standard error of the loss.
    loss_error: float | None = None
    # The share of examples that are answered exactly. It is not measured on private notes.
    accuracy: float | None = None
    # It was published for the `change` of the loss from the version at `compared_step`, or for
    # the `distance` of its predictions from that version's.
    compared_step: int | None = None
    change: float | None = None
    change_error: float | None = None
    distance: float | None = None
    # None unless the authority retains it. The reason can be empty.
    retention_reason: str | None = None
    run: int | None = 1


class HeldVersionStatus(msgspec.Struct, frozen=True):
    """A version that is damaged or that nothing vouches for. It is not served."""

    step: int
    cause: str
    reason: str


class NodeStatus(msgspec.Struct, frozen=True):
    """The walk fields describe the newest committed record that this site knows."""

    site_id: str
    store_id: int
    manifest_serial: int
    is_caught_up: bool
    is_trainer_ready: bool
    trainer_error: str | None
    storage_error: str | None
    generation: int
    slot: int
    epoch: int
    step: int
    weights_hash: str
    published_step: int
    holder: str | None
    route: list[str]
    acceptors: list[str]
    # Seconds since this site last learned of a new committed record.
    commit_age_s: float
    # None while the walk can make progress.
    pause_reason: str | None
    # The return of any `required_site_count` of these would end the pause.
    required_sites: list[str]
    member_count: int
    reachable_count: int
    live_neighbors: list[str]
    down_neighbors: list[str]
    # Counters since this process started.
    counters: dict[str, int]
    # The newest held versions, oldest first, and the damaged ones since the last publication.
    held_versions: list[HeldVersionStatus] = []
    consecutive_held_count: int = 0
    # The step of the version that awaits its verdict.
    evaluating_step: int | None = None
    # Why this site did not contribute to its last evaluation.
    evaluation_error: str | None = None
    # Which evidence is missing for new versions, and how to supply it.
    publication_notice: str | None = None
    has_manifest_conflict: bool = False
    # Why the site has chosen not to train now. It is no error.
    training_idle_reason: str | None = None
    # The earlier of the site's and the CA's expiry.
    certificate_expiry: datetime | None = None
    certificate_error: str | None = None
    # None before the first visit of this process.
    contribution: Contribution | None = None
    has_fork: bool = False
    # Whether `storage_error` only reports slow writes, which still complete.
    is_storage_slow: bool = False
    # The id under which committees name this site. A reboot or a restore changes it.
    voter_id: int = 0
    pause_cause: PauseCause | None = None
    # The members whose last visit gave a result that no healthy machine can give.
    faulty_sites: list[str] = []
    required_site_count: int = 0
    # Whether fewer sites, or others than `required_sites`, may end the pause too.
    has_alternative_sites: bool = False
    # The serial of the manifest that the newest committed record names.
    committed_manifest_serial: int = 0
    # The walk's own clock at the newest record.
    walk_time_ms: int = 0
    # None without privacy, and at a site that never trains.
    privacy_budget: BudgetStatus | None = None
    # Set while the inference worker does not respond.
    inference_error: str | None = None
    # Why and how the walk is slowed to save privacy budget. None at full speed.
    pacing_notice: str | None = None
    # The sites that train besides the holder, or None without lookahead.
    lookahead_depth: int | None = None
    # The binary logarithm of the control loop's factor on that depth. Negative after oscillation.
    depth_level: float = 0.0
    # The level of the newest record, that which the manifest orders, and this release's highest.
    protocol_level: int = 1
    ordered_protocol_level: int = 1
    max_protocol_level: int = 1
    # Set if this release lacks the ordered level.
    release_error: str | None = None
    # The number of the newest record's run, or None until this site has its manifest.
    run: int | None = 1
    base_model: str | None = None
    # Why `recover --first-start` is refused, or None if nothing shows that the walk has run.
    first_start_objection: str | None = None
    # Whether `has_fork` is set because the site keeps saved updates that a recovery dropped.
    has_dropped_saves: bool = False
