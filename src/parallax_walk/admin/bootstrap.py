"""Enrols a whole consortium on one machine, with the functions that production enrolment uses."""

import os
import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.certificates import EnrolmentRequest, load_signing_request
from parallax_walk.admin.enrolment import create_site_request
from parallax_walk.admin.genesis import create_first_manifest
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.config.manifest_validation import validate_sites
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.storage.state_directory import ensure_store_id

# Enrolment waits mostly for fsync, which overlaps across threads.
_THREAD_COUNT = 8


def create_local_consortium(
    directory: Path,
    sites: Sequence[Site],
    links: Sequence[Link],
    model: ModelSpec,
    training: TrainingSettings,
    walk: WalkSettings,
) -> Manifest:
    """Write `directory`/authority and `directory`/sites/SITE_ID, except for `node.toml`.

    The sites' `manifest.json` files are hard links to one file: replace one, never edit it.
    """
    validate_sites(sites)
    authority = Authority.create(directory / "authority")
    authority.check_genesis_unsigned()
    site_directories = [directory / "sites" / site.site_id for site in sites]

    def enrol_site(site: Site, site_directory: Path) -> EnrolmentRequest:
        request_file = site_directory / f"{site.site_id}.csr"
        store_id = ensure_store_id(site_directory / "state")
        create_site_request(site.site_id, store_id, site_directory / "site.key", request_file)
        request = load_signing_request(request_file)
        certificate_file = authority.create_certificate(site.site_id, request.public_key)
        shutil.copyfile(certificate_file, site_directory / "site.crt")
        shutil.copyfile(authority.ca_file, site_directory / "ca.crt")
        return request

    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        requests = list(executor.map(enrol_site, sites, site_directories))
    manifest = create_first_manifest("local", sites, requests, links, model, training, walk)
    authority.sign_genesis(manifest)
    shared_file = shutil.copyfile(authority.manifest_file, site_directories[0] / "manifest.json")
    for site_directory in site_directories[1:]:
        os.link(shared_file, site_directory / "manifest.json")
    return manifest
