"""Builds the first manifest. Signing it is the only act that creates a token."""

import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.certificates import EnrolmentRequest
from parallax_walk.config.manifest import Link, Manifest, Site, WalkSettings
from parallax_walk.config.manifest_validation import validate_manifest
from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.protocol.records import Voter, create_genesis_record
from parallax_walk.walk.placement import choose_initial_acceptors
from parallax_walk.walk.static_view import create_static_view


def create_first_manifest(
    name: str,
    sites: Sequence[Site],
    requests: Sequence[EnrolmentRequest],
    links: Sequence[Link],
    model: ModelSpec,
    training: TrainingSettings,
    walk: WalkSettings,
) -> Manifest:
    """Return the manifest with serial 1. `requests` has the order of `sites`."""
    nonce = secrets.token_bytes(32)
    weights_hash = create_initial_weights(model, training).weights_hash
    # Placement reads the topology from a manifest, so the draft has a provisional committee.
    draft = Manifest(
        name=name,
        serial=1,
        genesis=create_genesis_record(nonce, weights_hash, (Voter(0, 0),)),
        sites=tuple(
            replace(site, public_keys=(request.public_key.public_bytes_raw(),))
            for site, request in zip(sites, requests, strict=True)
        ),
        links=tuple(links),
        model=model,
        training=training,
        walk=walk,
    )
    validate_manifest(draft)
    acceptors = tuple(
        Voter(index, requests[index].store_id)
        for index in choose_initial_acceptors(create_static_view(draft))
    )
    return replace(draft, genesis=create_genesis_record(nonce, weights_hash, acceptors))
