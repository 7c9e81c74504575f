"""A site's lifetime privacy budget. This module does not import torch."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import PrivacyBudgetError
from parallax_walk.notes.corpus import SPLITS, Split
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.spending import Account
from parallax_walk.protocol.versions import Measurement
from parallax_walk.storage.continuity import KERNEL_BOOT_ID_PATH, get_runtime_directory
from parallax_walk.storage.files import write_file
from parallax_walk.storage.mounts import get_mount_identity
from parallax_walk.training.contribution import BudgetStatus
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.history import (
    UNBOUNDED_COST,
    Declaration,
    DeclarationState,
    ExampleShare,
    History,
    Mechanism,
)
from parallax_walk.training.privacy.history_files import HistoryFiles, read_copy
from parallax_walk.training.privacy.shared_spending import SharedSpending

STATE_COPY_NAME = "privacy-budget-copy"
# A declaration's marker file has the kernel's boot id, and then this if `restore-marker` existed.
# Otherwise its deletion cannot reveal an image, so the mount's identity follows instead.
_RESTORE_MARKER_FLAG = b"has_restore_marker"


class PrivacyBudget:
    """Charges are never refunded. A file that cannot be read or written stops all releases.

    Whichever of `path` and `copy_paths` is newest restores the others.
    """

    def __init__(
        self, path: Path, copy_paths: Sequence[Path] = (), shared: SharedSpending | None = None
    ) -> None:
        self.shared = shared or SharedSpending(path)
        self.path = path
        self.copy_paths = copy_paths
        self.files = HistoryFiles(path, copy_paths)
        self._marker_path = path.with_suffix(".declaration")

    def get_spent_cost(self, split: Split, settings: PrivacySettings) -> float:
        """Return the total cost of `split`, in the unit of `RenyiFilter.limit`."""
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history:
            others = self.shared.read_others(history, accountant)
            return others.add_history(history, split, accountant)

    def share_spending(self, history: History, settings: PrivacySettings) -> None:
        """Record `history` in the notes directory. Call it within `files.edit_history`."""
        if settings.enabled or history.charges:
            accountant = create_filter(settings.epsilon, settings.delta)
            is_known = self._describe_missing_steps(history) is None
            self.shared.publish_costs(history, accountant, is_known)

    def read_status(self, settings: PrivacySettings, assumes_restore: bool = False) -> BudgetStatus:
        """Unlike the other methods, this one creates no file and waits for no lock."""
        history = self.files.read_history()
        if assumes_restore:
            history.assume_restore()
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
        error = self._describe_missing_steps(history)
        if history.missing_step_count:
            return BudgetStatus(None, None, None, settings.epsilon, error)
        accountant = create_filter(settings.epsilon, settings.delta)
        others = self.shared.read_others(history, accountant)
        training, held_out = (others.add_history(history, split, accountant) for split in SPLITS)
        filter_costs = others.list_filter_costs(history, "training", accountant)
        return BudgetStatus(
            training / accountant.limit,
            held_out / accountant.limit,
            max(selected.convert_to_epsilon(cost) for selected, cost in filter_costs),
            settings.epsilon,
            error or others.error,
            others.costs["training"] / accountant.limit,
            others.budget_files,
        )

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
        """Return the number of committed private visits, given the token's `data_position`.

        Raises PrivacyBudgetError if the token counts steps of this site that no file has. Their
        settings and the releases that were never committed are then unknown too.
        """
        with self.files.edit_history() as history:
            history.token_position = max(history.token_position, data_position)
        self._check_complete(history)
        return history.committed_visit_count

    def declare_spending(
        self,
        shares: Mapping[Split, float],
        settings: PrivacySettings,
        has_restore_marker: bool = False,
    ) -> None:
        """Raise each split's spent share to that in `shares`, which accounts for missing steps.

        A share of 1 means that no bound is known, so it holds under every limit.
        """
        accountant = create_filter(settings.epsilon, settings.delta)
        with self.files.edit_history() as history:
            if history.has_pending_declaration and not self._is_declaration_valid(
                history, settings
            ):
                history.declaration = Declaration()
            # At the upgrade, shares of 0 state that the files are intact, so they waive no steps.
            are_files_intact = not (any(shares.values()) or history.restored_run_id)
            are_files_intact &= history.has_unverified_upgrade(has_legacy_state=False)
            shares = self.shared.apply_declaration(history, accountant, shares)
            run_id = history.start_run()
            declarations = {
                (run_id, Account(accountant.order, split)): (
                    UNBOUNDED_COST if share >= 1 else share * accountant.limit
                )
                for split, share in shares.items()
                if share >= 1
                or share * accountant.limit > history.compute_cost(split, accountant)
                or {item for item, _ in history.list_filter_costs(split, accountant)}
                != {accountant}
            }
            flag = _RESTORE_MARKER_FLAG if has_restore_marker else self._read_mount_key()
            write_file(self._marker_path, KERNEL_BOOT_ID_PATH.read_bytes() + flag)
            history.declaration = Declaration(
                run_id,
                DeclarationState.NEW,
                float(settings.epsilon),
                settings.delta,
                self._marker_path.stat().st_ctime_ns,
                tuple((history.declared_costs | declarations).items()),
            )
            history.declared_run_id = run_id
            if history.missing_step_count:
                history.advance_position(history.token_position)
            elif not are_files_intact:
                # The node has not seen the token since the loss.
                history.waiver_count = history.expired_waiver_count + 1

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
        self._check_complete(history)
        accountant = create_filter(settings.epsilon, settings.delta)
        # The checksum covers the types, and the file's columns hold floats.
        split, noise_multiplier, sample_rate = mechanism
        key = history.run_id, Mechanism(split, float(noise_multiplier), float(sample_rate))
        history.charges[key] = history.charges.get(key, 0) + 1
        return self.shared.record_charge(history, split, accountant)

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

    def _check_complete(self, history: History) -> None:
        if message := self._describe_missing_steps(history):
            raise PrivacyBudgetError(message)

    def _describe_missing_steps(self, history: History) -> str | None:
        if history.has_rejected_declaration:
            return (
                "the spent privacy budget is unknown: its declaration, for epsilon "
                f"{history.declaration.epsilon:g} and delta {history.declaration.delta:g}, "
                "predates a restore or the current limit, so the site neither trains nor reports; "
                "run `parallax site declare-budget` again"
            )
        if history.is_restore_assumed and not history.missing_step_count:
            return (
                "the spent privacy budget is unknown: a release before 0.5.0 did not record "
                f"whether {self.path} was restored, so the site "
                "neither trains nor reports; run `parallax site declare-budget` once, with 0 if "
                "this site has never lost or restored its budget files"
            )
        if history.needs_all_replies and not history.is_restore_assumed:
            cause = "reboot and a recovery"
            if history.is_restored:
                cause = "restore or with a new state directory"
            return (
                f"the spent privacy budget is unknown: {self.path} may lack releases after a "
                f"{cause}, so the site neither trains nor reports"
            )
        if not history.missing_step_count:
            return None
        return (
            f"the spent privacy budget is unknown: {self.path} and its copies lack "
            f"{history.missing_step_count} of this site's {history.token_position} committed "
            "steps, so the site neither trains nor reports; put back a newer budget file or run "
            "`parallax site declare-budget`"
        )


def add_budget_copies(config: NodeConfig, genesis_hash: bytes) -> NodeConfig:
    """Return `config` with copies in the state directory, and in memory, where no backup goes."""
    key = compute_hash(genesis_hash + config.notes.privacy_budget_file.encode())[:8].hex()
    paths = (
        Path(config.state_directory, STATE_COPY_NAME),
        get_runtime_directory() / f"budget.{key}",
    )
    # A node has created both directories by now. A command that runs beside it may lack them.
    copies = (*config.notes.privacy_budget_copies, *(str(p) for p in paths if p.parent.is_dir()))
    enrolment_id = f"{config.site_id}@{genesis_hash[:8].hex()}"
    notes = replace(config.notes, privacy_budget_copies=copies, enrolment_id=enrolment_id)
    return replace(config, notes=notes)


def open_budget(config: NotesConfig) -> PrivacyBudget:
    copy_paths = [Path(name) for name in config.privacy_budget_copies]
    path = Path(config.privacy_budget_file)
    shared = SharedSpending(path, config.directory, config.enrolment_id)
    return PrivacyBudget(path, copy_paths, shared)
