"""`parallax consortium start-run`: train another adapter with the same members and budgets."""

from typing import Annotated

import typer

from parallax_walk.cli import admin_options as options
from parallax_walk.cli.api_options import JsonOption
from parallax_walk.cli.consortium_changes import sign_change
from parallax_walk.errors import ConfigurationError


def start_run(
    model_name: options.ModelOption,
    budget_share: Annotated[
        float | None,
        typer.Option(help="The share, up to 1, that it may spend of each site's remaining budget."),
    ] = None,
    rank: options.RankOption = None,
    alpha: options.AlphaOption = None,
    target_modules: options.TargetModulesOption = None,
    dtype: options.DtypeOption = None,
    revision: options.RevisionOption = None,
    assignments: options.AssignmentsOption = None,
    authority_directory: options.AuthorityOption = options.DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """End the current run, and train a new adapter. The model is measured as by `init`.

    Members, keys, consent and spent budgets carry over. The rate and its schedule are reset.
    """
    from msgspec.structs import replace

    from parallax_walk.admin.change_validation import check_settings
    from parallax_walk.admin.changes import get_settings, set_settings
    from parallax_walk.admin.runs import order_run
    from parallax_walk.training.defaults import reset_tuning

    authority = options.open_authority(authority_directory)
    current = authority.load_manifest()
    if any(item.startswith("training.privacy.budget_share") for item in assignments or []):
        raise ConfigurationError("pass --budget-share instead of training.privacy.budget_share")
    share = f"training.privacy.budget_share={1.0 if budget_share is None else budget_share}"
    assignments = [*(assignments or []), share]
    draft = set_settings(current, assignments)
    check_settings(get_settings(current), get_settings(draft))
    if draft.training.privacy.run_id != current.training.privacy.run_id:
        raise ConfigurationError("training.privacy.run_id is drawn at random, and cannot be set")
    if draft.training.privacy.enabled != (budget_share is not None):
        raise ConfigurationError(
            "pass --budget-share, such as 0.5 for half of what each site has left"
            if budget_share is None
            else "--budget-share needs training.privacy.enabled"
        )
    # Imports torch, which takes seconds, so the other inputs are checked first.
    from parallax_walk.admin.model_check import load_checked_model
    from parallax_walk.training.calibration import measure_noise_tolerance

    # With another date in its chat template, an earlier run's version would answer differently.
    template_date = current.model.template_date if current.model.tiny is None else None
    loaded = load_checked_model(
        model_name, draft.training, rank, alpha, target_modules, dtype, revision, template_date
    )
    training = reset_tuning(draft.training, measure_noise_tolerance(loaded))
    draft = set_settings(replace(draft, training=training), assignments)
    sign_change(authority, order_run(draft, loaded.spec), as_json)
