"""The hospital's last word on the use of its notes, which no manifest overrides."""

import time
from pathlib import Path

import msgspec

from parallax_walk.config.loading import load_toml, read_text_file
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.reservations import Guarantee, select_stricter
from parallax_walk.storage.companion_files import get_companion_path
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
    # Whether an unconfirmed guarantee includes that of the consortium's first manifest.
    includes_first_manifest: bool = False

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
        # Why the budget files, which may hold a stricter guarantee, have not been read yet.
        self.budget_read_error: str | None = None
        self._budget_guarantee: Guarantee | None = None

    def record_budget_guarantee(self, guarantee: Guarantee | None) -> None:
        """Apply the `guarantee` of the budget files, which may be from another consortium."""
        self._budget_guarantee = select_stricter(self._budget_guarantee, guarantee)
        self.budget_read_error = None

    @property
    def guarantee(self) -> Guarantee:
        """The strictest one in the site's own files."""
        return self.enrolment.guarantee.select_stricter(self._budget_guarantee)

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
        return self.guarantee.is_private or bool(own.max_epsilon or own.max_delta)

    def get_privacy_objection(self, manifest: Manifest) -> str | None:
        """Return why nothing may be computed from the notes under `manifest`, or None."""
        own, guarantee, privacy = self._config, self.guarantee, manifest.training.privacy
        if not self.has_notes:
            return None
        if self.is_enrolment_lost and not self.has_limits:
            return _describe_missing_enrolment(manifest)
        if not self.requires_privacy:
            # A private release waits for the budget files anyway.
            is_decided = privacy.enabled or own.requires_privacy is False
            if self.budget_read_error and not is_decided:
                return _describe_unread_budget(self.budget_read_error)
            return None
        if not privacy.enabled:
            return _describe_objection(manifest, "turns privacy off", "requires_privacy = false")
        limits = {
            "epsilon": own.max_epsilon or guarantee.epsilon,
            "delta": own.max_delta or guarantee.delta,
        }
        for name, limit in limits.items():
            if (value := getattr(privacy, name)) > limit:
                change = f"sets {name} to {value:g}, above this site's limit of {limit:g}"
                return _describe_objection(manifest, change, f"max_{name} = {value:g}")
        return None

    def has_accepted(self, manifest: Manifest) -> bool:
        """Return whether the site's limits are known, and allow the privacy of `manifest`."""
        is_known = self.has_limits and self.budget_read_error is None
        return is_known and self.get_privacy_objection(manifest) is None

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
    directory = Path(config.state_directory)
    stored = read_manifests(directory)[:1] if (directory / DATABASE_NAME).exists() else []
    candidates = [read_text_file(Path(config.manifest_file)).encode(), *stored]
    ca_pem = read_text_file(Path(config.ca_file)).encode()
    manifests = [verify_manifest(signed, ca_pem) for signed in candidates]
    oldest = min(manifests, key=lambda manifest: manifest.serial)
    genesis_hash, guarantee = oldest.genesis.hash.hex(), get_manifest_guarantee(oldest)
    includes_first_manifest = oldest.serial == 1
    # A site without a stored manifest may be a rebuilt one that had enrolled under a later one.
    is_confirmed = includes_first_manifest and bool(stored)
    if (path := _get_enrolment_path(config)).exists():
        recorded = load_toml(path, Enrolment)
        if recorded.genesis_hash == genesis_hash:
            if recorded.is_confirmed:
                return recorded
            is_confirmed = False
            includes_first_manifest |= recorded.includes_first_manifest
        guarantee = guarantee.select_stricter(recorded.guarantee)
    if is_confirmed:
        return Enrolment(genesis_hash, *guarantee)
    return Enrolment(genesis_hash, *guarantee, False, includes_first_manifest)


def get_manifest_guarantee(manifest: Manifest) -> Guarantee:
    privacy = manifest.training.privacy
    return Guarantee(privacy.enabled, privacy.epsilon, privacy.delta)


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
    return get_companion_path(Path(config.notes.privacy_budget_file), ".enrolment.toml")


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


def _describe_unread_budget(cause: str) -> str:
    return (
        "the privacy budget files may require privacy, so this site does not train until it has "
        f"read them, or node.toml sets requires_privacy = false under [participation]: {cause}"
    )


def _describe_objection(manifest: Manifest, change: str, setting: str) -> str:
    return (
        f"manifest {manifest.serial} {change}, so this site does not train; to agree, set "
        f"{setting} under [participation] in node.toml, and restart the node"
    )
