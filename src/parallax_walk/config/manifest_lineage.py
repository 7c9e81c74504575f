"""Which manifest may replace which.

Each manifest names all of its ancestors, so a site that missed some serials can still tell a
descendant from a manifest that another copy of the authority signed. See
journal/manifest-lineage.md.
"""

from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_certificates import is_signer_retired
from parallax_walk.errors import ConfigurationError


def is_descendant(new: Manifest, old: Manifest) -> bool:
    if old.identifier in new.ancestors:
        return True
    # A manifest without ancestors is the first one or predates them, so it may be unlisted.
    is_unlisted = all(ancestor.serial != old.serial for ancestor in new.ancestors)
    return not old.ancestors and is_unlisted and new.serial > old.serial


def has_diverged(first: Manifest, second: Manifest) -> bool:
    """Return whether two manifests of one consortium belong to different histories."""
    return not (
        first.identifier == second.identifier
        or is_descendant(first, second)
        or is_descendant(second, first)
    )


def describe_conflict(first: Manifest, second: Manifest) -> str:
    return (
        f"manifests {first.identifier} and {second.identifier} conflict, because two copies of "
        "the authority directory signed changes; run `parallax consortium reconcile` in the copy "
        "to keep"
    )


def select_start_manifest(stored: Manifest, configured: Manifest) -> Manifest:
    """Return the newer one, or raise ConfigurationError if a node cannot start with both."""
    if configured.identifier == stored.identifier or is_descendant(stored, configured):
        return stored
    try:
        check_successor(stored, configured)
    except ConfigurationError as error:
        raise ConfigurationError(
            f"manifest_file cannot replace the stored manifest {stored.serial}: {error}"
        ) from None
    return configured


def check_successor(old: Manifest, new: Manifest) -> None:
    """Raise ConfigurationError unless `new` may replace `old`. Serials may be skipped."""
    if new.genesis != old.genesis:
        raise ConfigurationError("the manifest has another genesis record")
    if has_diverged(old, new):
        raise ConfigurationError(describe_conflict(old, new))
    if new.serial <= old.serial:
        raise ConfigurationError(
            f"manifest serial {new.serial} is not above the current serial {old.serial}"
        )
    for number, (run, model) in enumerate(old.runs.values(), 1):
        kept = new.runs.get(run.run_id)
        if kept is None or kept.model != model.merge_pins(kept.model):
            raise ConfigurationError(
                f"the manifest changes the model of run {number}; another model needs "
                "`parallax consortium start-run`"
            )
    if new.generation < old.generation:
        raise ConfigurationError(
            f"manifest generation {new.generation} is below the current generation {old.generation}"
        )
    if is_signer_retired(new, old):
        raise ConfigurationError(
            f"a rotation has replaced the CA key that signs manifest {new.serial}; sign "
            "in the copy of the authority directory that ran `parallax consortium rotate-ca`"
        )
    if new.protocol_level < old.protocol_level:
        raise ConfigurationError(
            f"the manifest lowers protocol_level from {old.protocol_level} to {new.protocol_level}"
        )
    if len(new.sites) < len(old.sites):
        raise ConfigurationError(
            f"the manifest lists {len(new.sites)} sites, fewer than the current {len(old.sites)}"
        )
    for index, (old_site, new_site) in enumerate(zip(old.sites, new.sites, strict=False)):
        # A reconciliation retires an index that each history gave to another site.
        if new_site.site_id != old_site.site_id and not new_site.removed:
            raise ConfigurationError(
                f"site index {index} changes from {old_site.site_id} to {new_site.site_id}"
            )
        if not set(old_site.public_keys).issubset(new_site.public_keys):
            raise ConfigurationError(f"the manifest drops a public key of {old_site.site_id}")
        if old_site.removed and not new_site.removed:
            raise ConfigurationError(f"the manifest restores the removed site {old_site.site_id}")
    if dropped := set(old.revoked_certificate_serials) - set(new.revoked_certificate_serials):
        raise ConfigurationError(f"the manifest drops the revocation of certificate {min(dropped)}")
    if not set(old.revoked_public_keys).issubset(new.revoked_public_keys):
        raise ConfigurationError("the manifest drops the revocation of a key")
    if (
        old.recovery is not None
        and new.recovery != old.recovery
        # A reconciliation fences a generation that each history started with another record.
        and (new.started_generation, new.generation) <= (old.started_generation,) * 2
    ):
        raise ConfigurationError(
            f"the manifest replaces the recovery record of generation "
            f"{old.recovery.record.generation} without starting a later generation"
        )
