"""Why a version is held and what to do about it, in the words that operators read."""

from msgspec.structs import asdict

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.versions.governance import is_withdrawn
from parallax_walk.engine.versions.planning import ERROR_MARGIN
from parallax_walk.engine.versions.review import (
    get_current_hold,
    get_review,
    is_evidence_missing,
    is_private_source,
    is_verdict_pending,
)
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import AbstentionCause, HeldVersion, HoldCause, Version

_HOLD_TEMPLATES: dict[str, str] = {
    HoldCause.WORSE_THAN_BEST: "its loss is about {value:.2f} above that of step {baseline_step}",
    HoldCause.WORSE_THAN_BASE: "its loss is about {value:.2f} above the base model's",
    HoldCause.WORSE_AT_SITE: (
        "its loss at {site} is about {value:.2f} above that of step {baseline_step}"
    ),
    HoldCause.REPETITION: "{value:.0%} of the text that it generates is one repeated string",
    HoldCause.WITHDRAWN: "the authority has withdrawn its weights",
    HoldCause.UNVERIFIED: (
        "its loss differs from that of step {baseline_step} by {value:+.2f} +-{error:.2f}, which "
        "does not show that it is within the limit"
    ),
}
_ABSTENTION_TEXTS: dict[str, str] = {
    AbstentionCause.NO_CONSENT: "does not accept the manifest's privacy settings",
    AbstentionCause.NO_ENROLMENT: (
        "has no record of the privacy settings that it accepts (see `parallax status` there)"
    ),
    AbstentionCause.SPENDING_UNKNOWN: (
        "does not know its spent privacy budget (see `parallax status` there)"
    ),
    AbstentionCause.TOO_FEW_UNITS: (
        "has too few held-out patients, or too little privacy budget left"
    ),
    AbstentionCause.UNREADABLE: (
        "cannot use its notes or its budget file (run `parallax doctor` there)"
    ),
    AbstentionCause.FAILED: "failed to evaluate (see `parallax status` there)",
    AbstentionCause.NO_REPORT: "sent no report (check that its node is running and reachable)",
}
_EVIDENCE_ADVICE = (
    "for more evidence, add held-out patients with `parallax data prepare`, or pin public "
    "evaluation texts with `parallax consortium pin-texts`"
)

IMPORT_PAUSE_REASON = (
    "the manifest orders an adapter that this site has not received; run `parallax import "
    "ADAPTER_DIRECTORY` at any site, or `parallax consortium rollback --cancel`"
)
LEASE_WAIT_NOTICE = (
    f"the acceptors were replaced, so the next publication waits up to {RECOVERY_DELAY_S:g} s for "
    "the read leases of the former ones to expire"
)


def explain_hold(manifest: Manifest, held: HeldVersion) -> str:
    if held.is_close:
        return "too few sites confirmed that their notes are still plain text"
    if held.cause == HoldCause.UNVERIFIED and held.error is None:
        return "it is not verified by its distance, and too few sites measured its loss"
    site_id = None if held.site is None else manifest.sites[held.site].site_id
    if held.cause == HoldCause.UNVERIFIED and site_id is not None:
        return (
            f"{site_id} trains on examples and holds none out, so nothing measures them; import "
            "further examples there with a --held-out-fraction above 0"
        )
    template = _HOLD_TEMPLATES.get(held.cause, "another release held it for {cause}")
    return template.format(**asdict(held) | {"site": site_id})


def explain_abstention(subject: str, cause: str) -> str:
    return f"{subject} {_ABSTENTION_TEXTS.get(cause, f'abstained for {cause}')}"


def explain_damage_pause(manifest: Manifest, record: Record) -> str:
    review = get_review(manifest, record)
    count = review.consecutive_held_count
    subject = "the last version was" if count == 1 else f"{count} versions in a row were"
    # After a rollback the baseline is the newer one.
    versions = [review.baseline, review.best or review.rolled_back_best]
    of_run = [item for item in versions if item and item.run == record.run]
    candidates = [item for item in of_run if not is_withdrawn(manifest, item)]
    candidates.append(manifest.genesis.published)
    held, target = review.held[-1], max(candidates, key=lambda item: item.step)
    return (
        f"{subject} damaged and not served (step "
        f"{held.step}: {explain_hold(manifest, held)}); correct the training settings or the notes "
        f"that caused it, then run `parallax consortium rollback {target.step}` and "
        "`parallax consortium push`"
    )


def explain_withdrawal(manifest: Manifest, published: Version) -> str | None:
    if not is_withdrawn(manifest, published):
        return None
    return (
        f"the newest version, step {published.step}, is withdrawn; reads of the newest version "
        "resume with the next publication, or after `parallax consortium rollback STEP`"
    )


def explain_missing_retained(manifest: Manifest, stored: list[Version]) -> str | None:
    keys = {(item.step, item.weights_hash) for item in stored}
    steps = [v.step for v in manifest.retained_versions if (v.step, v.weights_hash) not in keys]
    if not steps:
        return None
    return (
        f"this site lacks the retained steps {steps}; it fetches them if a site has them, and "
        "otherwise `parallax consortium release STEP` ends this notice"
    )


def _explain_noise(manifest: Manifest, held: HeldVersion) -> list[str]:
    """Explain an error under which even an unchanged loss is held more often than not."""
    limit = manifest.evaluation.max_loss_increase
    margin = ERROR_MARGIN * (held.error or 0.0)
    if held.cause != HoldCause.UNVERIFIED or held.site is not None or margin <= limit:
        return []
    return [
        f"the evidence is too noisy: it verifies only a loss that has fallen by "
        f"{margin - limit:.2f} or more, and an unchanged loss needs an error below "
        f"{limit / ERROR_MARGIN:.2f}"
    ]


def explain_publication(manifest: Manifest, record: Record) -> str | None:
    """Return which evidence is missing for new versions and how to supply it, or None."""
    review, held, parts = get_review(manifest, record), get_current_hold(record), []
    if held is not None:
        parts.append(f"step {held.step} is not published: {explain_hold(manifest, held)}")
        parts += _explain_noise(manifest, held)
    if review.may_have_new_examples:
        parts.append("a site may have added examples, so publication requires a measurement")
    is_waiting = (
        is_private_source(review.loss_source)
        and ((held is not None and not held.is_close) or not review.is_plain_text)
        and record.step < review.next_measurement_step
        and record.step > record.staged.step
        and not is_verdict_pending(record)
    )
    if is_waiting:
        parts.append(
            f"to make the privacy budgets last, the next version is measured at step "
            f"{review.next_measurement_step}"
        )
    parts += [
        explain_abstention(manifest.sites[item.site].site_id, item.cause)
        for item in review.abstentions
    ]
    causes = {item.cause for item in review.abstentions}
    needs_only_reports = held and held.is_close and causes == {AbstentionCause.NO_REPORT}
    if is_waiting or (is_evidence_missing(record) and not needs_only_reports):
        parts.append(_EVIDENCE_ADVICE)
    return "; ".join(parts) or None
