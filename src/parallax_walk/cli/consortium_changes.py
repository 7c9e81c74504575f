"""The `parallax consortium` commands that sign the next manifest or issue certificates."""

from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from parallax_walk.admin import DEFAULT_VALIDITY_DAYS
from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    ModelDirectoryOption,
    SiteArgument,
    ValidityOption,
    open_authority,
    print_result,
)
from parallax_walk.cli.api_options import JsonOption
from parallax_walk.errors import ConfigurationError

if TYPE_CHECKING:
    from parallax_walk.admin.authority import Authority
    from parallax_walk.config.manifest import Manifest, Site

AddressOption = Annotated[str | None, typer.Option(help="HOST:PORT that neighbors dial.")]
UplinkOption = Annotated[float | None, typer.Option(help="The cap on the site's peer traffic.")]


def add_site(
    request_file: Annotated[Path, typer.Argument(help="The site's .csr file.")],
    region: Annotated[str, typer.Option(help="Sites that can fail together share a region.")],
    address: AddressOption = None,
    uplink_mbit_s: UplinkOption = None,
    neighbor_ids: Annotated[
        list[str] | None, typer.Option("--neighbor", help="Repeatable.", show_default="proposed")
    ] = None,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Add a site and issue its certificate. Without --address it is outbound-only."""
    from parallax_walk.admin import changes
    from parallax_walk.admin.certificates import load_signing_request
    from parallax_walk.config.manifest import Site

    authority = open_authority(authority_directory)
    site_id, _, key = load_signing_request(request_file)
    site = Site(site_id, region, (key.public_bytes_raw(),), address, uplink_mbit_s)
    manifest = changes.add_site(authority.load_manifest(), site, neighbor_ids or [])
    sign_change(authority, manifest, as_json, [site_id], validity_days)


def update_site(
    site_id: SiteArgument,
    region: Annotated[str | None, typer.Option(help="The site's new region.")] = None,
    address: AddressOption = None,
    is_outbound_only: Annotated[
        bool, typer.Option("--outbound-only", help="Remove the site's address.")
    ] = False,
    uplink_mbit_s: UplinkOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Change a site's region, advertised address or uplink rate."""
    from parallax_walk.admin import changes

    fields = _select_given_options(region=region, address=address, uplink_mbit_s=uplink_mbit_s)
    if is_outbound_only:
        if address is not None:
            raise ConfigurationError("--address and --outbound-only exclude each other")
        fields["address"] = None
    authority = open_authority(authority_directory)
    manifest = changes.update_site(authority.load_manifest(), site_id, **fields)
    sign_change(authority, manifest, as_json)


def remove_site(
    site_id: SiteArgument,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Remove a site and its links for good. Its id cannot be used again."""
    from parallax_walk.admin import changes

    authority = open_authority(authority_directory)
    sign_change(authority, changes.remove_site(authority.load_manifest(), site_id), as_json)


def renew_certificates(
    site_ids: Annotated[list[str] | None, typer.Argument(metavar="[SITE_ID]...")] = None,
    renews_all: Annotated[
        bool, typer.Option("--all", help="Every member whose key is not revoked.")
    ] = False,
    request_file: Annotated[
        Path | None, typer.Option("--request", help="Replace a key: from `parallax site rekey`.")
    ] = None,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Sign a manifest with new certificates, which the nodes use after its push."""
    from parallax_walk.admin import changes
    from parallax_walk.admin.certificates import load_signing_request

    if bool(site_ids) + renews_all + (request_file is not None) != 1:
        raise ConfigurationError("pass exactly one of SITE_ID arguments, --all and --request")
    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    if request_file is not None:
        site_id, _, key = load_signing_request(request_file)
        manifest = changes.append_public_key(manifest, site_id, key.public_bytes_raw())
        site_ids = [site_id]
    sites = _select_certified_sites(authority, manifest, site_ids)
    if request_file is not None:
        sign_change(authority, manifest, as_json, site_ids or (), validity_days)
    else:
        manifest = authority.renew_certificates(manifest, sites, timedelta(days=validity_days))
        sign_change(authority, manifest, as_json)


def rotate_ca(
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Replace the CA key and renew all certificates. After the push, the old key signs nothing."""
    authority = open_authority(authority_directory)
    manifest = authority.rotate_key(authority.load_manifest())
    sites = _select_certified_sites(authority, manifest, None)
    manifest = authority.renew_certificates(manifest, sites, timedelta(days=validity_days))
    sign_change(authority, manifest, as_json)


def _select_certified_sites(
    authority: "Authority", manifest: "Manifest", site_ids: Sequence[str] | None
) -> list["Site"]:
    """Without `site_ids`, return every member whose key is not revoked."""
    from parallax_walk.admin.changes import get_member_index

    if not site_ids:
        members = (site for site in manifest.sites if not site.removed)
        return [site for site in members if not authority.is_key_revoked(manifest, site)]
    sites = [manifest.sites[get_member_index(manifest, site_id)] for site_id in site_ids]
    for site in sites:
        if authority.is_key_revoked(manifest, site):
            raise ConfigurationError(
                f"the key of {site.site_id} is revoked; run `parallax site rekey` at the site, and "
                "pass its request with --request"
            )
    return sites


def revoke_certificates(
    site_id: SiteArgument,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Revoke a site's key and certificates. It stays a member, and can return with a new key."""
    from parallax_walk.admin import changes
    from parallax_walk.config.keys import get_certificate_serial

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    keys = manifest.sites[changes.get_member_index(manifest, site_id)].public_keys
    serials = map(get_certificate_serial, authority.list_certificates(site_id))
    sign_change(authority, changes.revoke_certificates(manifest, serials, keys), as_json)


def set_link(
    site_a: str,
    site_b: str,
    mbit_s: Annotated[float | None, typer.Option(help="The link's rate.")] = None,
    rtt_ms: Annotated[float | None, typer.Option(help="The link's round trip.")] = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Make two sites neighbors, or change the rate or round trip of their link."""
    from parallax_walk.admin import changes

    authority = open_authority(authority_directory)
    fields = _select_given_options(mbit_s=mbit_s, rtt_ms=rtt_ms)
    manifest = changes.set_link(authority.load_manifest(), site_a, site_b, **fields)
    sign_change(authority, manifest, as_json)


def remove_link(
    site_a: str,
    site_b: str,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Remove the link between two sites."""
    from parallax_walk.admin import changes

    authority = open_authority(authority_directory)
    sign_change(authority, changes.remove_link(authority.load_manifest(), site_a, site_b), as_json)


def set_settings(
    assignments: Annotated[
        list[str], typer.Argument(help="training.NAME=VALUE, or the same for walk or evaluation.")
    ],
    model_directory: ModelDirectoryOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Change training and walk settings. `parallax consortium show` lists them."""
    from parallax_walk.admin import changes

    authority = open_authority(authority_directory)
    manifest = changes.set_settings(authority.load_manifest(), assignments)
    sign_change(authority, manifest, as_json, model_directory=model_directory)


def pin_model_files(
    model_directory: ModelDirectoryOption = None,
    replaces_probes: Annotated[
        bool,
        typer.Option("--replace-probes", help="Require this machine's results of all sites."),
    ] = False,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Add the model's probes and file hashes, if the manifest lacks them."""
    from msgspec.structs import replace

    from parallax_walk.admin.model_check import update_model_pins

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    directory = str(model_directory) if model_directory else None
    model = update_model_pins(manifest.model, directory, replaces_probes)
    sign_change(authority, replace(manifest, model=model), as_json)


def pause_walk(
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Stop training. The nodes keep serving the newest published version."""
    set_settings(["walk.paused=true"], None, authority_directory, as_json)


def resume_walk(
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Continue training after a pause."""
    set_settings(["walk.paused=false"], None, authority_directory, as_json)


def _select_given_options(**options: Any) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}


def sign_change(
    authority: "Authority",
    manifest: "Manifest",
    as_json: bool,
    certified_site_ids: Sequence[str] = (),
    validity_days: int = DEFAULT_VALIDITY_DAYS,
    model_directory: Path | None = None,
) -> None:
    """Sign `manifest` if it differs from the newest one, then issue the certificates."""
    from cryptography import x509

    from parallax_walk.admin.change_validation import check_manifest
    from parallax_walk.admin.changes import get_member_index
    from parallax_walk.admin.members import get_newest_key
    from parallax_walk.config.keys import get_common_name

    current = authority.load_manifest()
    warnings = check_manifest(current, manifest, model_directory)
    lines = [f"warning: {warning}" for warning in warnings]
    if manifest == current:
        lines.append(f"Manifest {manifest.serial} is unchanged.")
    else:
        manifest = authority.sign_successor(manifest)
        lines.append(
            f"Signed manifest {manifest.serial}. It takes effect after "
            f"`parallax consortium push {authority.manifest_file}`."
        )
    if manifest.ca_certificates != current.ca_certificates:
        lines.append("ca.key is replaced. Back up this directory, and destroy the older backups.")
    certificate_files = {}
    for encoding in sorted(set(manifest.certificates).difference(current.certificates)):
        certificate = x509.load_der_x509_certificate(encoding)
        site_id = get_common_name(certificate)
        certificate_files[site_id] = str(authority.store_certificate(site_id, certificate))
    for site_id in certified_site_ids:
        key = get_newest_key(manifest.sites[get_member_index(manifest, site_id)])
        path = authority.create_certificate(site_id, key, timedelta(days=validity_days))
        certificate_files[site_id] = str(path)
        lines.append(f"Send {path} to {site_id}.")
    fields = {
        "serial": manifest.serial,
        "manifest_file": str(authority.manifest_file),
        "certificate_files": certificate_files,
        "warnings": warnings,
    }
    print_result(as_json, fields, *lines)
