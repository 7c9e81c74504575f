"""Keeps what a version's model card needs for as long as the version, and without the ledger."""

import time
from collections import deque
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec

from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.versions.governance import list_base_hashes
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.model_card import ModelCard, PrivacyBound
from parallax_walk.walk.state import decode_walk_state, get_data_position

STORE_KEY = "version_origins"
# The records from which the updates after a version are subtracted.
MAX_RECENT_RECORDS = 256


class Origin(NamedTuple):
    unix_time: float
    counted_through_step: int
    data_positions: list[int]


class _RecordSummary(NamedTuple):
    hash: bytes
    parent_hash: bytes
    step: int
    author: int
    step_count: int


_Origins = dict[tuple[int, bytes], Origin]


class Provenance:
    """Notes each site's data position when this site learns of a version."""

    def __init__(
        self,
        replica: ReplicaView,
        stored: bytes | None,
        get_manifest: Callable[[], Manifest],
        list_versions: Callable[[], Iterable[Version]],
    ) -> None:
        self._replica = replica
        self._get_manifest = get_manifest
        self._list_versions = list_versions
        self._origins = msgspec.msgpack.decode(stored, type=_Origins) if stored else {}
        self._recent: deque[_RecordSummary] = deque(maxlen=MAX_RECENT_RECORDS)
        replica.add_witness_listener(self._record_origins)

    def create_model_card(self, version: Version, site_id: str) -> ModelCard:
        manifest = self._get_manifest()
        model = manifest.get_run(version.run).model
        origin = self._origins.get(_get_key(version)) or self._create_origin(version)
        positions = origin.data_positions if version.step else []
        return ModelCard(
            consortium=manifest.name,
            genesis_hash=manifest.genesis.hash.hex(),
            manifest_serial=manifest.serial,
            step=version.step,
            weights_hash=version.weights_hash.hex(),
            date=datetime.fromtimestamp(int(origin.unix_time), UTC),
            exported_by=site_id,
            base_model=model.name,
            base_model_revision=model.revision,
            privacy=describe_privacy(manifest),
            update_count=version.update_count,
            training_steps_by_site={
                site.site_id: count
                for site, count in zip(manifest.sites, positions, strict=False)
                if count
            },
            counted_through_step=origin.counted_through_step if version.step else 0,
            run=manifest.get_run_number(version.run),
            is_base_model=version.weights_hash in list_base_hashes(manifest),
            uncounted_update_count=_count_uncounted_updates(manifest, origin) if positions else 0,
        )

    def _record_origins(self, records: list[Record]) -> None:
        for item in records:
            step_count = item.visit.step_count if item.kind is Kind.UPDATE and item.visit else 0
            if item.recovery is not None and item.recovery.loss is not None:
                # Its weights need not be those of its parent.
                self._recent.clear()
                continue
            self._recent.append(
                _RecordSummary(item.hash, item.parent_hash, item.step, item.author, step_count)
            )
        current = records[-1].published, records[-1].staged
        if new_versions := [item for item in current if _get_key(item) not in self._origins]:
            kept_keys = set(map(_get_key, [*self._list_versions(), *current]))
            self._origins = {key: item for key, item in self._origins.items() if key in kept_keys}
            self._origins |= {_get_key(item): self._create_origin(item) for item in new_versions}
            self._replica.writer.set_value(STORE_KEY, msgspec.msgpack.encode(self._origins))

    def _create_origin(self, version: Version) -> Origin:
        """Go back from the newest record towards `version`, as far as the records are known."""
        entry = self._replica.witnessed.entries[0]
        if entry.record.step < version.step:
            entry = self._replica.committed.entries[0]
        walk, site_count = decode_walk_state(entry.walk_state), len(self._get_manifest().sites)
        positions = [get_data_position(walk, site) for site in range(site_count)]
        records = {item.hash: item for item in self._recent}
        record, step = records.get(entry.record.hash), entry.record.step
        while record and record.step > version.step and record.author < site_count:
            parent = records.get(record.parent_hash)
            if record.step_count:
                positions[record.author] -= record.step_count
                step = record.step - 1
            record, step = parent, step if parent is None else parent.step
        return Origin(time.time(), step, positions)


def _count_uncounted_updates(manifest: Manifest, origin: Origin) -> int:
    """Return how many updates the positions of `origin` may lack, because of earlier recoveries."""
    details = manifest.recovery.record.recovery if manifest.recovery else None
    counts = details.uncounted_updates if details else ()
    return sum(count for step_offset, count in counts if step_offset <= origin.counted_through_step)


def describe_privacy(manifest: Manifest) -> PrivacyBound:
    """The first manifest's bound covers all training, unless a later one has weakened it."""
    first = manifest.training if manifest.serial == 1 else manifest.initial_training
    if not (manifest.training.privacy.enabled and (first is None or first.privacy.enabled)):
        statement = "No bound: differential privacy is or was off. The weights can reveal notes."
        return PrivacyBound(None, None, statement)
    founders = [manifest.sites[voter.site] for voter in manifest.genesis.child_acceptors]
    if first is None or not any(manifest.is_privacy_unweakened(site.site_id) for site in founders):
        privacy = manifest.training.privacy
        statement = (
            f"No proven bound. The setting is now epsilon {privacy.epsilon:g} and delta "
            f"{privacy.delta:g}, but an earlier manifest may have had a weaker one."
        )
        return PrivacyBound(None, None, statement)
    statement = (
        f"Epsilon {first.privacy.epsilon:g} and delta {first.privacy.delta:g} for one patient at "
        "one site, or one note where no patient is named. This covers the consortium's training, "
        "not the base model or an imported adapter."
    )
    return PrivacyBound(first.privacy.epsilon, first.privacy.delta, statement)


def _get_key(version: Version) -> tuple[int, bytes]:
    return version.step, version.weights_hash
