"""Edits of a manifest. Each function returns an unsigned copy with the same serial."""

import difflib
import tomllib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from parallax_walk.admin.topology import propose_neighbors
from parallax_walk.config.evaluation import EvaluationSettings
from parallax_walk.config.manifest import (
    Link,
    Manifest,
    RecoveryHistory,
    Rollback,
    Site,
    WalkSettings,
)
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.recovery_histories import list_kept_positions, set_histories
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Entry
from parallax_walk.protocol.versions import RunStart, Version
from parallax_walk.training.deadline import compute_default_deadline_s
from parallax_walk.training.defaults import change_privacy_mode, create_default_training


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The parts of a manifest that `TABLE.NAME=VALUE` assignments edit."""

    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    walk: WalkSettings = msgspec.field(default_factory=WalkSettings)
    evaluation: EvaluationSettings = msgspec.field(default_factory=EvaluationSettings)


def get_settings(manifest: Manifest) -> Settings:
    return Settings(manifest.training, manifest.walk, manifest.evaluation)


def create_initial_settings(
    assignments: Sequence[str], noise_tolerance: float | None = None
) -> Settings:
    """Return a new consortium's settings. The defaults depend on `training.privacy.enabled`."""
    given = apply_assignments(Settings(), assignments).training
    training = create_default_training(
        given.privacy.enabled, given.noise_tolerance or noise_tolerance
    )
    return _apply_with_deadline(Settings(), training, assignments)


def get_member_index(manifest: Manifest, site_id: str) -> int:
    site_ids = [site.site_id for site in manifest.sites]
    if site_id not in site_ids:
        suggestions = difflib.get_close_matches(site_id, site_ids, n=1)
        hint = f"; did you mean {suggestions[0]}?" if suggestions else ""
        raise ConfigurationError(f"the manifest has no site {site_id!r}{hint}")
    index = site_ids.index(site_id)
    if manifest.sites[index].removed:
        raise ConfigurationError(f"site {site_id} was removed")
    return index


def start_generation(manifest: Manifest, recovery: Entry) -> Manifest:
    positions = manifest.recovery_positions
    if (details := recovery.record.recovery) and details.earlier_recovery_ids:
        positions = list_kept_positions(manifest, recovery.record, details.earlier_recovery_ids[-1])
    return set_histories(manifest, [RecoveryHistory(recovery, positions)])


def add_site(manifest: Manifest, site: Site, neighbor_ids: Sequence[str]) -> Manifest:
    """Append `site`, linked to `neighbor_ids`, or to proposed neighbors if that is empty."""
    if any(other.site_id == site.site_id for other in manifest.sites):
        raise ConfigurationError(
            f"site id {site.site_id} is in use, or was used by a removed site; to replace a "
            "member's key, run `parallax consortium renew --request`"
        )
    site = replace(site, joined_generation=manifest.generation)
    sites, index = (*manifest.sites, site), len(manifest.sites)
    neighbors = [get_member_index(manifest, site_id) for site_id in neighbor_ids]
    neighbors = neighbors or propose_neighbors(sites, manifest.links, index)
    links = (*manifest.links, *(Link(neighbor, index) for neighbor in neighbors))
    return replace(manifest, sites=sites, links=links)


def remove_site(manifest: Manifest, site_id: str) -> Manifest:
    index = get_member_index(manifest, site_id)
    links = tuple(link for link in manifest.links if index not in (link.a, link.b))
    return update_site(replace(manifest, links=links), site_id, removed=True)


def update_site(manifest: Manifest, site_id: str, **fields: Any) -> Manifest:
    sites = list(manifest.sites)
    index = get_member_index(manifest, site_id)
    sites[index] = replace(sites[index], **fields)
    return replace(manifest, sites=tuple(sites))


def append_public_key(manifest: Manifest, site_id: str, public_key: bytes) -> Manifest:
    public_keys = manifest.sites[get_member_index(manifest, site_id)].public_keys
    if public_key == public_keys[-1]:
        return manifest
    if public_key in public_keys:
        raise ConfigurationError(f"the request holds a retired key of {site_id}")
    return update_site(manifest, site_id, public_keys=(*public_keys, public_key))


def revoke_certificates(
    manifest: Manifest, serials: Iterable[str], public_keys: Iterable[bytes] = ()
) -> Manifest:
    all_serials = dict.fromkeys((*manifest.revoked_certificate_serials, *serials))
    all_keys = dict.fromkeys((*manifest.revoked_public_keys, *public_keys))
    return replace(
        manifest,
        revoked_certificate_serials=tuple(all_serials),
        revoked_public_keys=tuple(all_keys),
    )


def set_link(manifest: Manifest, site_a: str, site_b: str, **fields: Any) -> Manifest:
    """Add the link, or change `fields` of the existing one."""
    links = list(manifest.links)
    index = _find_link_index(manifest, site_a, site_b)
    if index is None:
        ends = (get_member_index(manifest, site_a), get_member_index(manifest, site_b))
        links.append(Link(*ends, **fields))
    else:
        links[index] = replace(links[index], **fields)
    return replace(manifest, links=tuple(links))


def remove_link(manifest: Manifest, site_a: str, site_b: str) -> Manifest:
    index = _find_link_index(manifest, site_a, site_b)
    if index is None:
        raise ConfigurationError(f"{site_a} and {site_b} are not neighbors")
    return replace(manifest, links=manifest.links[:index] + manifest.links[index + 1 :])


def set_settings(manifest: Manifest, assignments: Sequence[str]) -> Manifest:
    current = get_settings(manifest)
    # "auto" would refuse an assignment that turns privacy off.
    sequential = replace(current, training=replace(current.training, lookahead_depth=0))
    is_private = apply_assignments(sequential, assignments).training.privacy.enabled
    training = change_privacy_mode(manifest.training, is_private)
    settings = _apply_with_deadline(current, training, assignments)
    return replace(manifest, **msgspec.structs.asdict(settings))


def order_rollback(manifest: Manifest, version: Version | None) -> Manifest:
    """The order carries the serial of the next signature. None withdraws the current order."""
    if version is None:
        return replace(manifest, rollback=None)
    version = replace(version, run=RunStart(manifest.run.run_id))
    return replace(manifest, rollback=Rollback(manifest.serial + 1, version))


def apply_assignments(settings: Settings, assignments: Sequence[str]) -> Settings:
    """Apply `TABLE.NAME=VALUE` strings. VALUE is a TOML value, a bare string or `none`."""
    tables = msgspec.to_builtins(settings)
    for assignment in assignments:
        name, separator, text = assignment.partition("=")
        *parents, leaf = name.strip().split(".")
        if not separator or not parents:
            raise ConfigurationError(
                f"{assignment!r} must be TABLE.NAME=VALUE, such as training.learning_rate=0.001"
            )
        table = tables
        for parent in parents:
            if not isinstance(table.get(parent), Mapping):
                table[parent] = {}
            table = table[parent]
        table[leaf] = _parse_value(text.strip())
    try:
        return msgspec.convert(tables, Settings, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigurationError(
            f"invalid setting: {error}; `parallax consortium show` lists the names and values"
        ) from None


def format_assignments(tables: Mapping[str, Any], prefix: str = "") -> Iterator[str]:
    """Yield each setting in the syntax that `apply_assignments` accepts."""
    for name, value in tables.items():
        if isinstance(value, Mapping):
            yield from format_assignments(value, f"{prefix}{name}.")
        else:
            text = "none" if value is None else msgspec.json.encode(value).decode()
            yield f"{prefix}{name} = {text}"


def describe_weakened_privacy(current: Manifest, changed: Manifest) -> list[str]:
    """Return a warning for each change that weakens the sites' privacy guarantee."""
    before, after = current.training.privacy, changed.training.privacy
    if before.enabled and not after.enabled:
        return ["this turns differential privacy off: model updates can reveal note text"]
    # A site that enrols while privacy is off also takes its limits from epsilon and delta.
    return [
        f"this raises training.privacy.{name} from {getattr(before, name):g} to "
        f"{getattr(after, name):g}, which weakens every site's privacy guarantee"
        for name in ("epsilon", "delta")
        if getattr(after, name) > getattr(before, name)
    ]


def list_unweakened_site_ids(parents: Sequence[Manifest], changed: Manifest) -> tuple[str, ...]:
    """Return `unweakened_site_ids` for `changed`, which replaces `parents`."""
    excluded: set[str] = set()
    for parent in parents:
        site_ids = {site.site_id for site in parent.sites}
        if describe_weakened_privacy(parent, changed):
            excluded |= site_ids
        else:
            excluded |= {item for item in site_ids if not parent.is_privacy_unweakened(item)}
    return tuple(site.site_id for site in changed.sites if site.site_id not in excluded)


def _apply_with_deadline(
    current: Settings, training: TrainingSettings, assignments: Sequence[str]
) -> Settings:
    """A `walk.visit_deadline_s` that had its default gets that of the new training settings."""
    settings = replace(current, training=training)
    if current.walk.visit_deadline_s == compute_default_deadline_s(current.training):
        deadline_s = compute_default_deadline_s(apply_assignments(settings, assignments).training)
        settings = replace(settings, walk=replace(current.walk, visit_deadline_s=deadline_s))
    return apply_assignments(settings, assignments)


def _parse_value(text: str) -> Any:
    if text.lower() in ("none", "null"):
        return None
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text


def _find_link_index(manifest: Manifest, site_a: str, site_b: str) -> int | None:
    ends = {get_member_index(manifest, site_a), get_member_index(manifest, site_b)}
    return next((i for i, link in enumerate(manifest.links) if {link.a, link.b} == ends), None)
