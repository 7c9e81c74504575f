"""Predicts what a site's next visit contributes, from its files and without its node."""

import contextlib
import os
import threading
from functools import partial
from pathlib import Path

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import is_legacy_manifest
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.migrations.spending import may_have_unrecorded_period
from parallax_walk.node.site_identity import check_site_identity
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.reservations import Guarantee
from parallax_walk.storage.companion_files import get_companion_path
from parallax_walk.storage.layout import has_legacy_state
from parallax_walk.storage.ledger_reader import is_legacy_directory, read_value
from parallax_walk.storage.state_directory import DATABASE_NAME
from parallax_walk.training.contribution import (
    BudgetStatus,
    Contribution,
    describe_plain_visit,
)
from parallax_walk.training.contribution_file import load_slow_contribution
from parallax_walk.training.privacy.accountant import create_filter
from parallax_walk.training.privacy.budget import PrivacyBudget, add_budget_copies, open_budget
from parallax_walk.training.privacy.layout import StepPlan
from parallax_walk.training.privacy.plan import SitePlan, describe_plan, plan_step
from parallax_walk.training.privacy.step_size import select_step_size

FILE_TIMEOUT_S = 10.0


def open_site_budget(config: NodeConfig, manifest: Manifest) -> PrivacyBudget:
    check_site_identity(config)
    return open_budget(add_budget_copies(config, manifest.genesis.hash).notes)


def check_budget_files(config: NodeConfig, manifest: Manifest) -> BudgetStatus:
    """Return the status, or raise if the node could not write the budget file or a copy."""
    budget = open_site_budget(config, manifest)
    for path in (budget.path, *map(Path, config.notes.privacy_budget_copies), *budget.shared.paths):
        _check_file_responds(path)
        # SQLite creates its journal next to the file, and a copy is replaced by renaming.
        if not os.access(path.parent, os.W_OK | os.X_OK):
            raise ConfigurationError(f"{path.parent} is not a writable directory")
    if budget.path.exists() and not os.access(budget.path, os.W_OK):
        raise ConfigurationError(f"{budget.path} is not writable")
    # The node records the need for a declaration only at its first start after the upgrade.
    is_lost = not Path(config.state_directory, DATABASE_NAME).exists()
    is_legacy = may_have_unrecorded_period(manifest, is_lost)
    history = budget.files.read_history()
    has_unrecorded_period = history.has_unrecorded_period(is_legacy or _has_legacy_state(config))
    return budget.read_status(manifest.training.privacy, has_unrecorded_period)


def read_budget_guarantee(config: NodeConfig, manifest: Manifest) -> Guarantee | None:
    budget = open_site_budget(config, manifest)
    for path in (budget.path, *budget.copy_paths):
        _check_file_responds(path)
    return budget.files.read_history().guarantee


def _check_file_responds(path: Path) -> None:
    probe = threading.Thread(target=_probe_file, args=(path,), daemon=True)
    probe.start()
    probe.join(FILE_TIMEOUT_S)
    if probe.is_alive():
        raise ConfigurationError(f"{path} has not responded within {FILE_TIMEOUT_S:g} s")


def _has_legacy_state(config: NodeConfig) -> bool:
    """Return False for an unreadable file, which other checks report."""
    with contextlib.suppress(OSError, ParallaxError):
        if is_legacy_manifest(Path(config.manifest_file).read_bytes()):
            return True
    directory = Path(config.state_directory)
    if (directory / DATABASE_NAME).exists():
        with contextlib.suppress(ParallaxError):
            return is_legacy_directory(directory) or has_legacy_state(
                partial(read_value, directory)
            )
    return False


def _probe_file(path: Path) -> None:
    """Read `path`, because a share that hangs can still answer `stat` from a cache."""
    with contextlib.suppress(OSError):
        path.read_bytes()


def read_spent_cost(config: NodeConfig, manifest: Manifest) -> float:
    """Create no file, which might get another owner than the node's user."""
    privacy = manifest.training.privacy
    share = open_site_budget(config, manifest).read_status(privacy).spent_share or 0.0
    return share * create_filter(privacy.epsilon, privacy.delta).limit


def plan_next_step(config: NodeConfig, manifest: Manifest, unit_count: int) -> SitePlan:
    """Raise PrivacyBudgetError if the budget is spent."""
    budget = open_site_budget(config, manifest)
    history, privacy = budget.files.read_history(), manifest.training.privacy
    visit_count = budget.shared.count_visits(history, privacy)
    run = budget.record_run_start(history, "training", privacy)
    spent = read_spent_cost(config, manifest)
    return plan_step(
        manifest.training, unit_count, spent, committed_visit_count=visit_count, run=run
    )


def predict_contribution(config: NodeConfig, manifest: Manifest) -> Contribution:
    """Raise PrivacyBudgetError if the budget is spent, or UntrainableNotesError."""
    settings, notes = manifest.training, open_notes(config.notes)
    if not settings.privacy.enabled:
        return describe_plain_visit(settings, notes.training_note_count)
    # The survey module imports torch.
    from parallax_walk.training.privacy.survey import SURVEY_SUFFIX, LengthSurveys

    spent = read_spent_cost(config, manifest)
    cohort = open_site_budget(config, manifest).read_status(settings.privacy).cohort
    unit_count = cohort.eligible_count if cohort else notes.training_unit_count
    plan = plan_next_step(config, manifest, max(1, unit_count))
    survey_path = get_companion_path(Path(config.notes.privacy_budget_file), SURVEY_SUFFIX)
    step = StepPlan(plan.sample_rate, plan.noise_multiplier, settings.sequence_length)
    surveys = LengthSurveys(lambda *_: None, survey_path)
    surveys.run_id = settings.privacy.run_id
    surveys.check_stored_survey(step, notes)
    size = select_step_size(settings, manifest.model.parameter_count, plan.signal)
    slow = load_slow_contribution(Path(config.notes.privacy_budget_file))
    return slow or describe_plan(settings, plan, size.scale, spent)
