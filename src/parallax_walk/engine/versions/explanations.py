"""Why a version is held, in the words that operators read."""

from msgspec.structs import asdict

from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import HeldVersion, HoldCause

_TEMPLATES: dict[str, str] = {
    HoldCause.WORSE_THAN_BEST: "its loss is about {value:.2f} above that of step {baseline_step}",
    HoldCause.WORSE_THAN_BASE: "its loss is about {value:.2f} above the base model's",
    HoldCause.REFERENCE_LOSS: "its loss on general text rose by {value:.2f}",
    HoldCause.REPETITION: "{value:.0%} of the text that it generates is one repeated string",
}

IMPORT_PAUSE_REASON = (
    "the manifest orders an adapter that this site has not received; run `parallax import "
    "ADAPTER_DIRECTORY` at any site, or `parallax consortium rollback --cancel`"
)


def explain_hold(held: HeldVersion) -> str:
    template = _TEMPLATES.get(held.cause, "a later release held it for {cause}")
    return template.format(**asdict(held))


def explain_damage_pause(record: Record) -> str:
    review = record.review
    held, target = review.held[-1], review.baseline or review.initial or record.published
    return (
        f"{review.consecutive_held_count} versions in a row were damaged and are not served (step "
        f"{held.step}: {explain_hold(held)}); correct the training settings or the notes that "
        f"caused it, then run `parallax consortium rollback {target.step}` and "
        "`parallax consortium push`"
    )
