"""The hospital's last word on the use of its notes, which no manifest overrides."""

import time
from pathlib import Path

import msgspec

from parallax_walk.config.loading import load_toml, read_text_file
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.storage.files import write_file
from parallax_walk.storage.ledger_reader import read_manifests
from parallax_walk.storage.state_directory import DATABASE_NAME


class Enrolment(msgspec.Struct, frozen=True):
    """The guarantee in the first manifest that a site ran with."""

    genesis_hash: str
    is_private: bool
    epsilon: float
    delta: float


class Consent:
    def __init__(self, config: NodeConfig, enrolment: Enrolment) -> None:
        self._config = own = config.participation
        self.has_notes = own.trains
        self._requires_privacy = own.requires_privacy
        if own.requires_privacy is None:
            self._requires_privacy = enrolment.is_private or bool(own.max_epsilon or own.max_delta)
        self._limits = {
            "epsilon": own.max_epsilon or enrolment.epsilon,
            "delta": own.max_delta or enrolment.delta,
        }

    def get_privacy_objection(self, manifest: Manifest) -> str | None:
        """Return why nothing may be computed from the notes under `manifest`, or None."""
        privacy = manifest.training.privacy
        if not self._requires_privacy or not self.has_notes:
            return None
        if not privacy.enabled:
            return _describe_objection(manifest, "turns privacy off", "requires_privacy = false")
        for name, limit in self._limits.items():
            if (value := getattr(privacy, name)) > limit:
                change = f"sets {name} to {value:g}, above this site's limit of {limit:g}"
                return _describe_objection(manifest, change, f"max_{name} = {value:g}")
        return None

    def get_idle_reason(self) -> str | None:
        """Return why the site has chosen not to train now, or None."""
        if not self.has_notes:
            return "this site only relays, votes and serves"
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
    if (path := _get_enrolment_path(config)).exists():
        recorded = load_toml(path, Enrolment)
        if recorded.genesis_hash == genesis_hash:
            return recorded
    return Enrolment(genesis_hash, privacy.enabled, privacy.epsilon, privacy.delta)


def record_enrolment(config: NodeConfig) -> Enrolment:
    """Store the enrolment beside the budget, where a wipe or a new manifest_file leaves it."""
    enrolment, path = load_enrolment(config), _get_enrolment_path(config)
    text = msgspec.toml.encode(enrolment)
    try:
        if not path.exists() or path.read_bytes() != text:
            write_file(path, text)
    except OSError as error:
        raise ConfigurationError(
            f"cannot write {path}, beside notes.privacy_budget_file: {error.strerror}"
        ) from None
    return enrolment


def _get_enrolment_path(config: NodeConfig) -> Path:
    return Path(config.notes.privacy_budget_file).with_suffix(".enrolment.toml")


def _describe_objection(manifest: Manifest, change: str, setting: str) -> str:
    return (
        f"manifest {manifest.serial} {change}, so this site does not train; to agree, set "
        f"{setting} under [participation] in node.toml, and restart the node"
    )
