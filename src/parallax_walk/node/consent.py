"""The hospital's last word on the use of its notes, which no manifest overrides."""

import time
from pathlib import Path

import msgspec

from parallax_walk.config.loading import load_toml, read_text_file
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.reservations import Guarantee
from parallax_walk.storage.files import write_file
from parallax_walk.storage.ledger_reader import read_manifests
from parallax_walk.storage.state_directory import DATABASE_NAME


class Enrolment(msgspec.Struct, frozen=True, omit_defaults=True):
    """The guarantee in the first manifest that a site ran with."""

    genesis_hash: str
    is_private: bool
    epsilon: float
    delta: float
    # False while the site may have run with an earlier manifest, and have lost the record of it.
    is_confirmed: bool = True
    # Whether an unconfirmed guarantee is from a manifest that lists the site as unweakened.
    precedes_weakening: bool = False

    @property
    def guarantee(self) -> Guarantee:
        return Guarantee(self.is_private, self.epsilon, self.delta)


class Consent:
    def __init__(self, config: NodeConfig, enrolment: Enrolment) -> None:
        self._config = config.participation
        self.has_notes = config.participation.trains
        self.enrolment = enrolment
        # Set if the site may have run before, and no member knows under which guarantee.
        self.is_enrolment_lost = False

    @property
    def has_limits(self) -> bool:
        """Whether the enrolment or node.toml states the weakest guarantee that the site accepts."""
        own = self._config
        has_own_limits = own.requires_privacy is False or bool(own.max_epsilon and own.max_delta)
        return self.enrolment.is_confirmed or has_own_limits

    @property
    def is_awaiting_replies(self) -> bool:
        """Whether the limits are unknown, and the other sites may still supply them."""
        return not self.has_limits and not self.is_enrolment_lost

    @property
    def requires_privacy(self) -> bool:
        own = self._config
        if own.requires_privacy is not None:
            return own.requires_privacy
        return self.enrolment.is_private or bool(own.max_epsilon or own.max_delta)

    def get_privacy_objection(self, manifest: Manifest) -> str | None:
        """Return why nothing may be computed from the notes under `manifest`, or None."""
        own, enrolment, privacy = self._config, self.enrolment, manifest.training.privacy
        if not self.has_notes:
            return None
        if self.is_enrolment_lost and not self.has_limits:
            return _describe_missing_enrolment(manifest)
        if not self.requires_privacy:
            return None
        if not privacy.enabled:
            return _describe_objection(manifest, "turns privacy off", "requires_privacy = false")
        limits = {
            "epsilon": own.max_epsilon or enrolment.epsilon,
            "delta": own.max_delta or enrolment.delta,
        }
        for name, limit in limits.items():
            if (value := getattr(privacy, name)) > limit:
                change = f"sets {name} to {value:g}, above this site's limit of {limit:g}"
                return _describe_objection(manifest, change, f"max_{name} = {value:g}")
        return None

    def get_idle_reason(self) -> str | None:
        """Return why the site has chosen not to train now, or None."""
        if not self.has_notes:
            return "this site only relays, votes and serves"
        if self.is_awaiting_replies:
            return (
                "no enrolment is recorded, so the node asks the other sites for it before it trains"
            )
        if not self._config.is_training_time(time.time()):
            return f"outside the training hours, {', '.join(self._config.training_hours)}"
        return None

    def get_refusal(self, manifest: Manifest) -> str | None:
        return self.get_idle_reason() or self.get_privacy_objection(manifest)


def load_enrolment(config: NodeConfig) -> Enrolment:
    """Return the recorded enrolment, or else that of the oldest manifest at the site."""
    candidates = [read_text_file(Path(config.manifest_file)).encode()]
    if Path(config.state_directory, DATABASE_NAME).exists():
        candidates += read_manifests(Path(config.state_directory))[:1]
    ca_pem = read_text_file(Path(config.ca_file)).encode()
    manifests = [verify_manifest(signed, ca_pem) for signed in candidates]
    oldest = min(manifests, key=lambda manifest: manifest.serial)
    genesis_hash, privacy = oldest.genesis.hash.hex(), oldest.training.privacy
    guarantee = Guarantee(privacy.enabled, privacy.epsilon, privacy.delta)
    precedes_weakening = oldest.is_privacy_unweakened(config.site_id)
    if (path := _get_enrolment_path(config)).exists():
        recorded = load_toml(path, Enrolment)
        if recorded.genesis_hash == genesis_hash:
            if recorded.is_confirmed:
                return recorded
            guarantee = guarantee.select_stricter(recorded.guarantee)
            precedes_weakening |= recorded.precedes_weakening
    if oldest.serial == 1:
        return Enrolment(genesis_hash, *guarantee)
    return Enrolment(
        genesis_hash, *guarantee, is_confirmed=False, precedes_weakening=precedes_weakening
    )


def record_enrolment(config: NodeConfig) -> Enrolment:
    """Store an unconfirmed enrolment too, because the node may stop before it reaches a member."""
    enrolment = load_enrolment(config)
    store_enrolment(config, enrolment)
    return enrolment


def store_enrolment(config: NodeConfig, enrolment: Enrolment) -> None:
    """Store `enrolment` beside the budget, where a wipe or a new manifest_file leaves it."""
    path, text = _get_enrolment_path(config), msgspec.toml.encode(enrolment)
    try:
        if not path.exists() or path.read_bytes() != text:
            write_file(path, text)
    except OSError as error:
        raise ConfigurationError(
            f"cannot write {path}, beside notes.privacy_budget_file: {error.strerror}"
        ) from None


def _get_enrolment_path(config: NodeConfig) -> Path:
    return Path(config.notes.privacy_budget_file).with_suffix(".enrolment.toml")


def _describe_missing_enrolment(manifest: Manifest) -> str:
    privacy, settings = manifest.training.privacy, "requires_privacy = false"
    if privacy.enabled:
        settings = f"max_epsilon = {privacy.epsilon} and max_delta = {privacy.delta}"
    return (
        "this site's enrolment is lost or was never recorded, and earlier manifests may have had "
        f"stricter privacy, so it does not train; to accept manifest {manifest.serial}, set "
        f"{settings} under [participation] in node.toml, or else put back an earlier "
        "privacy-budget.enrolment.toml, and restart the node"
    )


def _describe_objection(manifest: Manifest, change: str, setting: str) -> str:
    return (
        f"manifest {manifest.serial} {change}, so this site does not train; to agree, set "
        f"{setting} under [participation] in node.toml, and restart the node"
    )
