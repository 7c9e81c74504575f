"""Checks that `site_id`, the certificate and the state directory are those of one site."""

from contextlib import suppress
from pathlib import Path

import msgspec

from parallax_walk.config.keys import (
    get_common_name,
    get_public_key,
    load_certificate,
    load_private_key,
)
from parallax_walk.config.manifest_validation import is_retired_index
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.storage.layout import MANIFEST_KEY
from parallax_walk.storage.ledger_reader import (
    read_authored_proposal,
    read_reservations,
    read_value,
)
from parallax_walk.storage.state_owner import read_state_owner, record_state_owner
from parallax_walk.training.privacy.budget import STATE_COPY_NAME
from parallax_walk.training.privacy.history_files import read_copy

_READ_ERRORS = (ParallaxError, OSError, msgspec.DecodeError, UnicodeDecodeError)


class SiteIdentityError(ConfigurationError):
    """`doctor` prints `detail` and `fix` separately."""

    def __init__(self, detail: str, fix: str) -> None:
        super().__init__(f"{detail}; {fix}")
        self.detail, self.fix = detail, fix


def check_site_identity(config: NodeConfig) -> None:
    """Raise SiteIdentityError before this site could merge another's privacy budget."""
    site_id, directory = config.site_id, Path(config.state_directory)
    certified_id = _read_certified_id(config)
    owners = _list_state_owners(directory)
    # If the directory confirms `site_id`, the certificate is wrong, which its own check reports.
    if certified_id not in (None, site_id) and site_id not in owners:
        raise SiteIdentityError(
            f"site_id is {site_id!r}, but {config.certificate_file} and {config.key_file} are "
            f"those of site {certified_id!r}",
            f'set site_id = "{certified_id}" in node.toml, unless certificate_file and key_file '
            "name another site's files",
        )
    if owners and site_id not in owners:
        fix = "set state_directory to this site's own directory, a copy of its backup or a new one"
        raise SiteIdentityError(
            f"state directory {directory} belongs to site {min(owners)!r}, not {site_id!r}",
            fix if certified_id else f"correct site_id if it is mistyped, or else {fix}",
        )


def claim_state_directory(config: NodeConfig) -> None:
    """Only a `site_id` that the certificate confirms may become the owner."""
    if _read_certified_id(config) == config.site_id:
        record_state_owner(Path(config.state_directory), config.site_id)


def _read_certified_id(config: NodeConfig) -> str | None:
    """Return None unless the certificate is readable, and is that of `key_file`."""
    with suppress(ParallaxError, OSError):
        certificate = load_certificate(config.certificate_file)
        if get_public_key(certificate) == load_private_key(config.key_file).public_key():
            return get_common_name(certificate)
    return None


def _list_state_owners(directory: Path) -> set[str]:
    """Return no site for a directory whose owner is unknown.

    Releases up to 0.6.0 recorded no owner, and let one site take over another's directory. So there
    can be evidence for several, and it counts only if the directory has spending to merge.
    """
    if owner := read_state_owner(directory):
        return {owner}
    # The store and the budget's first exchange report unreadable files.
    with suppress(*_READ_ERRORS):
        if not (history := read_copy(directory / STATE_COPY_NAME)).has_costs:
            return set()
        # A run id is a start time in microseconds, so no two sites share one.
        use = history.reservation_use
        run_ids = history.get_run_ids() | {use.run_id, use.counted_run_id}
        return _list_proposers(directory) | {
            site_id
            for site_id, reservation in read_reservations(directory).items()
            if reservation.run_id > 1 and reservation.run_id in run_ids
        }
    return set()


def _list_proposers(directory: Path) -> set[str]:
    """Return the site that wrote the last proposal which `directory` stores as its own, if any."""
    proposal, signed = read_authored_proposal(directory), read_value(directory, MANIFEST_KEY)
    # A candidate can propose another site's record again, in a later ballot.
    if proposal is None or not signed or proposal.chain.tail.ballot != proposal.ballot:
        return set()
    index, sites = proposal.chain.tail.author, decode_unverified_manifest(signed).sites
    return {site.site_id for site in sites[index : index + 1] if not is_retired_index(site)}
