"""A site's lifetime privacy budget. This module does not import torch."""

import contextlib
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import (
    ConfigurationError,
    ParallaxError,
    PrivacyBudgetError,
    UnknownSpendingError,
    WorkerError,
)
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.reservations import SYNTHETIC_COHORT, Cohort, UnknownCause
from parallax_walk.protocol.versions import Measurement
from parallax_walk.storage.companion_files import get_companion_path
from parallax_walk.storage.continuity import KERNEL_BOOT_ID_PATH, get_runtime_directory
from parallax_walk.storage.files import write_file
from parallax_walk.storage.mounts import get_mount_identity
from parallax_walk.training.contribution import BudgetStatus, CohortStatus
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.cohorts import (
    CohortReader,
    CohortView,
    advance_cohort,
    confirm_cohort,
)
from parallax_walk.training.privacy.history import (
    UNBOUNDED_COST,
    BoundKey,
    Declaration,
    DeclarationState,
    ExampleShare,
    History,
    Mechanism,
)
from parallax_walk.training.privacy.history_files import HistoryFiles, read_copy
from parallax_walk.training.privacy.plan import compute_step_allowance, create_budget_error
from parallax_walk.training.privacy.run_budget import (
    RunBudget,
    compute_run_budget,
    record_run_start,
)
from parallax_walk.training.privacy.shared_spending import SharedSpending

STATE_COPY_NAME = "privacy-budget-copy"
# A declaration's marker file has the kernel's boot id, and then this if `restore-marker` existed.
# Otherwise its deletion cannot reveal an image, so the mount's identity follows instead.
_RESTORE_MARKER_FLAG = b"has_restore_marker"
_DECLARE_COMMAND = "`parallax site declare-budget`"
# Why the spending in the budget file is unknown, and the remedy.
_CAUSE_MESSAGES = {
    UnknownCause.MISSING_TABLES: (
        "{} may lack releases after a reboot, and too few members have answered with intact "
        "state since the consortium was recovered or upgraded",
        f"run {_DECLARE_COMMAND} or, if members are absent, start them or have them removed",
    ),
    UnknownCause.LOSSY_RECOVERY: (
        "{} is new or restored, and the consortium was recovered since, with a possible loss",
        f"run {_DECLARE_COMMAND}, with 0 if it has never trained or reported",
    ),
    UnknownCause.UNLISTED: (
        "`reconcile` gave this site a new index, and no member can confirm {}",
        f"run {_DECLARE_COMMAND}, with 0 if its budget files were never lost or restored",
    ),
    UnknownCause.UNRECORDED_PERIOD: (
        "a release before 0.5.0 did not record whether {} was restored",
        f"run {_DECLARE_COMMAND} once, with 0 if this site has never lost or restored its "
        "budget files",
    ),
}


class PrivacyBudget:
    """Charges are never refunded. A file that cannot be read or written stops all releases.

    Whichever of `path` and `copy_paths` is newest restores the others.
    """

    def __init__(
        self,
        path: Path,
        copy_paths: Sequence[Path] = (),
        shared: SharedSpending | None = None,
        cohorts: CohortReader | None = None,
        is_synthetic: bool = False,
        copy_owners: Mapping[Path, str] | None = None,
    ) -> None:
        self._is_synthetic = is_synthetic
        self.cohorts = cohorts
        # The cohort that this object's charges have sampled.
        self._selected_cohort: Cohort | None = None
        self.shared = shared or SharedSpending(path)
        self.path = path
        self.copy_paths = copy_paths
        self.files = HistoryFiles(path, copy_paths, cohorts is not None, copy_owners)
        self._marker_path = get_companion_path(path, ".declaration")

    def get_spent_cost(self, split: Split, settings: PrivacySettings) -> float:
        """Return the total cost of `split`, in the unit of `RenyiFilter.limit`."""
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history:
            others = self.shared.read_others(history, accountant)
            return others.add_history(history, split, accountant)

    def get_run_budget(self, split: Split, settings: PrivacySettings) -> RunBudget:
        """The first call under a run stores the start of its budget."""
        with self.files.edit_history() as history:
            return self.record_run_start(history, split, settings)

    def record_run_start(
        self, history: History, split: Split, settings: PrivacySettings
    ) -> RunBudget:
        accountant = create_filter(settings.epsilon, settings.delta)
        others = self.shared.read_others(history, accountant)
        return record_run_start(history, settings, split, others)

    def select_cohort(self, notes: NoteDataset, settings: PrivacySettings) -> None:
        """Restrict `notes` to the units that may be sampled. Call it within their snapshot."""
        if self.cohorts is None:
            return
        with self.files.edit_history() as history:
            if (view := self.advance_cohort(history, settings)) is None:
                if error := self.describe_history(history, settings).error:
                    raise UnknownSpendingError(error)
                raise WorkerError("the node has not verified the spent privacy budget yet")
        if notes.read_import_ids() - view.imports.keys():
            raise WorkerError("the notes directory was replaced while it was being read")
        self._selected_cohort = history.cohort
        notes.select_units(view.positions)

    def advance_cohort(self, history: History, settings: PrivacySettings) -> CohortView | None:
        """Admit new patients within `files.edit_history`, unless the spending is unknown."""
        if not (self.cohorts and history.is_verified) or self._describe_unknown_spending(history):
            return None
        accountant = create_filter(settings.epsilon, settings.delta)
        while True:
            with self.shared.record_costs(history, accountant) as others:
                if others.error:
                    return None
                costs = [others.add_history(history, split, accountant) for split in SPLITS]
                share = costs[0] / accountant.limit
                visit_count = history.committed_visit_count + others.visit_count
                try:
                    compute_step_allowance(settings, costs[0], 1, visit_count)
                except PrivacyBudgetError:
                    share = 1.0
                view = self.cohorts.read_view(cohort := history.cohort)
                run = compute_run_budget(history, settings, "training", others)
                middle = (run.start_share + run.end_share) / 2
                history.merge_cohort(advance_cohort(cohort, view, share, any(costs), middle))
            if history.cohort == cohort:
                return view

    def mark_synthetic_costs(self, history: History) -> None:
        """Keep the costs of generated notes from counting for patients who follow them."""
        if self._is_synthetic and history.is_verified and not history.has_costs:
            history.merge_cohort(SYNTHETIC_COHORT)

    def confirm_patients(self, settings: PrivacySettings) -> None:
        """Record that the notes directory has every patient whom the site has ever stored."""
        if self.cohorts is None:
            raise ConfigurationError("notes.directory is not set, so there are no patients")
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history, self.shared.record_costs(history, accountant):
            if error := self.describe_history(history, settings).error:
                raise PrivacyBudgetError(error)
            view = self.cohorts.read_view(history.cohort)
            if view.status.is_complete or not history.cohort.changed_us:
                raise ConfigurationError("the node has not asked for a confirmation")
            history.merge_cohort(confirm_cohort(history.cohort, view))

    def share_spending(
        self, history: History, settings: PrivacySettings, witnessed_ids: Collection[str] = ()
    ) -> None:
        """Record `history` in the notes directory. Call it within `files.edit_history`.

        `witnessed_ids` are the other enrolments that a witnessed reservation names.
        """
        # An unconfirmed entry stops the other enrolments, so one that has nothing to add waits.
        may_lack_costs = history.unknown_cause or history.declaration.has_spending
        if history.has_costs or (settings.enabled and (history.is_verified or may_lack_costs)):
            accountant = create_filter(settings.epsilon, settings.delta)
            is_known = self._describe_unknown_spending(history) is None
            self.shared.publish_costs(history, accountant, is_known, witnessed_ids)

    def read_status(
        self, settings: PrivacySettings, has_unrecorded_period: bool = False
    ) -> BudgetStatus:
        """Unlike the other methods, this one creates no file and waits for no lock."""
        history = self.files.read_history()
        if has_unrecorded_period:
            history.unverified_run = history.start_run(time.time()), UnknownCause.UNRECORDED_PERIOD
        status = self.describe_history(history, settings)
        if status.error:
            # The files' shares are too low, and an operator might declare them.
            return BudgetStatus(None, None, None, settings.epsilon, status.error)
        return status

    def has_runtime_copy(self) -> bool:
        paths = [path for path in self.copy_paths if path.parent == get_runtime_directory()]
        return any(read_copy(path) != History() for path in paths)

    def describe_history(self, history: History, settings: PrivacySettings) -> BudgetStatus:
        """After a restore, the shares are lower bounds, and the status has an error."""
        accountant = create_filter(settings.epsilon, settings.delta)
        others = self.shared.read_others(history, accountant)
        training, held_out = (others.add_history(history, split, accountant) for split in SPLITS)
        selected, cost = others.select_filter(history, "training", accountant)
        return BudgetStatus(
            training / accountant.limit,
            held_out / accountant.limit,
            selected.convert_to_epsilon(cost),
            settings.epsilon,
            self._describe_unknown_spending(history) or others.error,
            others.costs["training"] / accountant.limit,
            others.budget_files,
            self._describe_cohort(history),
        )

    def _describe_cohort(self, history: History) -> CohortStatus | None:
        """The trainer and `doctor` report notes that cannot be read."""
        with contextlib.suppress(ParallaxError, OSError):
            if self.cohorts is not None and history.cohort.changed_us:
                return self.cohorts.read_view(history.cohort).status
        return None

    def charge_release(
        self, mechanism: Mechanism, settings: PrivacySettings, end_position: int | None = None
    ) -> float:
        """Record a release durably and return the split's total cost, or raise PrivacyBudgetError.

        `end_position` is the site's data position once this release is committed.
        """
        with self.files.edit_history() as history:
            spent = self._add_charge(history, mechanism, settings)
            if end_position is not None:
                history.record_step(end_position)
        return spent

    def charge_report(
        self,
        mechanism: Mechanism,
        settings: PrivacySettings,
        measurement: Measurement,
        notes_key: bytes,
    ) -> None:
        """As `charge_release`, and store `measurement.example_share` in the same write."""
        assert measurement.example_share is not None
        with self.files.edit_history() as history:
            self._add_charge(history, mechanism, settings)
            previous = history.example_share
            history.example_share = ExampleShare(
                history.run_id,
                previous.serial + 1,
                0 if measurement.comparison else previous.release_count + 1,
                notes_key,
                mechanism.split,
                measurement.example_share,
            )

    def read_example_share(self, settings: PrivacySettings) -> ExampleShare:
        """The result matches no `notes_key` while its split exceeds the limit.

        The share may not have left the site yet, and its charge may have ignored a lost release.
        """
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history:
            share = history.example_share
            is_within_limit = history.compute_cost(share.split, accountant) <= accountant.limit
        return share if is_within_limit else share._replace(notes_key=b"")

    def verify_history(self, data_position: int) -> int:
        """Return the number of committed private visits, given the token's `data_position`."""
        with self.files.edit_history() as history:
            history.record_token_position(data_position)
        return history.committed_visit_count

    def declare_spending(
        self,
        shares: Mapping[Split, float],
        settings: PrivacySettings,
        has_restore_marker: bool = False,
    ) -> None:
        """Raise each split's spent share to that in `shares`, which covers lost releases.

        A share of 1 means that no bound is known, so it holds under every limit.
        """
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history:
            is_valid = history.has_pending_declaration and self._is_declaration_valid(
                history, settings
            )
            if not is_valid:
                history.declaration = Declaration()
            has_spending = history.declaration.has_spending or any(shares.values())
            shares = self.shared.apply_declaration(history, accountant, shares)
            run_id = history.start_run(time.time())
            declarations = {
                BoundKey(run_id, split, accountant.order): (
                    UNBOUNDED_COST if share >= 1 else share * accountant.limit
                )
                for split, share in shares.items()
                if share >= 1
                or share * accountant.limit > history.compute_cost(split, accountant)
                or history.select_filter(split, accountant)[0] != accountant
            }
            flag = _RESTORE_MARKER_FLAG if has_restore_marker else self._read_mount_key()
            write_file(self._marker_path, KERNEL_BOOT_ID_PATH.read_bytes() + flag)
            history.declaration = Declaration(
                run_id,
                DeclarationState.NEW,
                float(settings.epsilon),
                settings.delta,
                self._marker_path.stat().st_ctime_ns,
                (*history.declaration.bounds, *declarations.items()),
                has_spending,
            )

    def check_declaration(
        self, history: History, settings: PrivacySettings, is_restored: bool
    ) -> None:
        """Reject a pending declaration that is for other `settings`, or came from a backup."""
        if not history.has_pending_declaration:
            self._marker_path.unlink(missing_ok=True)
            return
        state = DeclarationState.SEEN_BY_NODE
        predates_restore = is_restored and (
            history.declaration.state is state or not self._is_marker_current()
        )
        if predates_restore or not self._is_declaration_valid(history, settings):
            state = DeclarationState.REJECTED
        history.declaration = history.declaration._replace(state=state)

    def record_missing_restore_marker(self) -> None:
        """Invalidate a declaration after which `restore-marker` was deleted."""
        if self._read_marker().endswith(_RESTORE_MARKER_FLAG):
            write_file(self._marker_path, b"")

    def _add_charge(
        self, history: History, mechanism: Mechanism, settings: PrivacySettings
    ) -> float:
        accountant = create_filter(settings.epsilon, settings.delta)
        # The checksum covers the types, and the file's columns hold floats.
        split, noise_multiplier, sample_rate = mechanism
        key = history.run_id, Mechanism(split, float(noise_multiplier), float(sample_rate))
        history.merge_cohort(cohort := self._selected_cohort or history.cohort)
        with self.shared.record_costs(history, accountant) as others:
            if others.error:
                raise UnknownSpendingError(others.error)
            if cohort != history.cohort and not self._is_part_of(cohort, history.cohort):
                raise WorkerError("the cohort of patients has changed since it was sampled")
            run = record_run_start(history, settings, split, others)
            history.charges[key] = history.charges.get(key, 0) + 1
            if not (spent := others.add_history(history, split, accountant)) <= accountant.limit:
                raise create_budget_error(accountant)
            if spent > run.end_share * accountant.limit:
                raise run.create_error()
        return spent

    def _is_part_of(self, sampled: Cohort, current: Cohort) -> bool:
        return sampled.number == current.number and (
            self.cohorts is None or sampled.end_import_id in self.cohorts.read_view(current).imports
        )

    def _read_mount_key(self) -> bytes:
        """Return no bytes for a file system that can be rolled back while it is mounted."""
        identity = get_mount_identity(self.path.parent)
        return str(identity).encode() if identity else b""

    def _is_marker_current(self) -> bool:
        flags = filter(None, [_RESTORE_MARKER_FLAG, self._read_mount_key()])
        return self._read_marker() in [KERNEL_BOOT_ID_PATH.read_bytes() + flag for flag in flags]

    def _read_marker(self) -> bytes:
        return self._marker_path.read_bytes() if self._marker_path.exists() else b""

    def _is_declaration_valid(self, history: History, settings: PrivacySettings) -> bool:
        declaration, path = history.declaration, self._marker_path
        return (
            (declaration.epsilon, declaration.delta) == (settings.epsilon, settings.delta)
            and path.exists()
            and path.stat().st_ctime_ns == declaration.marker_time_ns
        )

    def _describe_unknown_spending(self, history: History) -> str | None:
        declaration = history.declaration
        if history.has_pending_declaration:
            return None
        if declaration.state is DeclarationState.REJECTED:
            cause = (
                f"its declaration, for epsilon {declaration.epsilon:g} and delta "
                f"{declaration.delta:g}, predates a restore or the current limit"
            )
            remedy = f"run {_DECLARE_COMMAND} again"
        elif history.is_incomplete:
            cause = "{} and its copies lack some of this site's committed steps"
            remedy = f"run {_DECLARE_COMMAND} with shares that include them"
        elif history.unknown_cause:
            cause, remedy = _CAUSE_MESSAGES[history.unknown_cause]
        elif history.is_restored:
            cause = "{} may lack releases after a restore or with a new state directory"
            remedy = "it continues once it has read its reservation from the other sites"
        else:
            return None
        return (
            f"the spent privacy budget is unknown: {cause.format(self.path)}, so the site neither "
            f"trains nor reports; {remedy}"
        )


def add_budget_copies(config: NodeConfig, genesis_hash: bytes) -> NodeConfig:
    """Return `config` with copies in the state directory, and in memory, where no backup goes."""
    key = compute_hash(genesis_hash + config.notes.privacy_budget_file.encode())[:8].hex()
    paths = (
        Path(config.state_directory, STATE_COPY_NAME),
        get_runtime_directory() / f"budget.{key}",
    )
    # A node has created both directories by now. A command that runs beside it may lack them.
    local_copies = tuple(str(path) for path in paths if path.parent.is_dir())
    copies = (*config.notes.privacy_budget_copies, *local_copies)
    enrolment_id = f"{config.site_id}@{genesis_hash[:8].hex()}"
    notes = replace(
        config.notes,
        privacy_budget_copies=copies,
        enrolment_id=enrolment_id,
        local_budget_copies=local_copies,
    )
    return replace(config, notes=notes)


def open_budget(config: NotesConfig) -> PrivacyBudget:
    copy_paths = [Path(name) for name in config.privacy_budget_copies]
    path = Path(config.privacy_budget_file)
    shared = SharedSpending(path, config.directory, config.enrolment_id)
    cohorts = CohortReader(Path(config.directory)) if config.directory else None
    is_synthetic = config.synthetic is not None and cohorts is None
    names = sorted({*config.privacy_budget_copies} - {*(config.local_budget_copies or ())})
    owners = dict.fromkeys(map(Path, names), config.enrolment_id) if config.enrolment_id else None
    return PrivacyBudget(path, copy_paths, shared, cohorts, is_synthetic, owners)
