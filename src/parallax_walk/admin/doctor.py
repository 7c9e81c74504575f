"""Checks one site's files, disk, model, notes and neighbors. It can run while the node runs."""

import asyncio
import os
import shutil
import stat
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Literal

import msgspec

from parallax_walk.admin.example_check import count_answers, describe_counts, list_fixes
from parallax_walk.admin.listener_check import check_listen_address, has_common_socket
from parallax_walk.admin.notes_check import find_notes_problem
from parallax_walk.admin.training_check import (
    check_budget_files,
    plan_next_step,
    predict_contribution,
    read_budget_guarantee,
)
from parallax_walk.config.ca_chain import is_issued_by, verify_ca_chain
from parallax_walk.config.keys import (
    get_certificate_serial,
    get_common_name,
    get_public_key,
    load_certificate,
    load_private_key,
)
from parallax_walk.config.loading import load_node_config, read_text_file
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.manifest_certificates import load_site_chain
from parallax_walk.config.manifest_lineage import (
    describe_conflict,
    is_descendant,
    select_start_manifest,
)
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.signed_manifest import decode_unverified_manifest, verify_manifest
from parallax_walk.engine.versions.read_leases import MAX_LEASE_COUNT
from parallax_walk.errors import ConfigurationError, ParallaxError, PrivacyBudgetError
from parallax_walk.node.certificate_monitor import NEW_KEY_FIX, RENEWAL_FIX, CertificateMonitor
from parallax_walk.node.consent import Consent, load_enrolment
from parallax_walk.node.last_run_copies import list_last_run_paths, list_unavailable_copies
from parallax_walk.node.site_identity import SiteIdentityError, check_site_identity
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.withdrawals.restores import RESTORE_MESSAGE
from parallax_walk.overlay.neighbors import NeighborSpec, list_neighbors
from parallax_walk.overlay.probe import ProbeResult, probe_neighbor
from parallax_walk.overlay.tcp import is_slow_after_idle
from parallax_walk.serving.access import KeyMarker
from parallax_walk.serving.listener import create_tls_context, parse_listen_address
from parallax_walk.status import REKEY_FIX
from parallax_walk.storage.continuity import get_runtime_directory
from parallax_walk.storage.layout import (
    ACCEPTOR_KEY,
    CONFLICTING_MANIFESTS_KEY,
    MANIFEST_KEY,
    MARKER_KEY,
)
from parallax_walk.storage.ledger_reader import read_fork, read_value
from parallax_walk.storage.marker_files import MARKER_NAME
from parallax_walk.storage.salvage import salvage_state
from parallax_walk.storage.state_directory import (
    BLOB_DIRECTORY_NAME,
    DATABASE_NAME,
    WRITE_COUNT_NAME,
    find_database_damage,
)
from parallax_walk.training.contribution import WEAK_STEP_SCALE
from parallax_walk.training.supervised import Outcome

CERTIFICATE_WARNING_PERIOD = timedelta(days=30)
MAX_CLOCK_SKEW_S = 30.0
# Free space for the ledger, and for this many adapters of 4 bytes per parameter.
_MIN_FREE_BYTES = 2**30
_MIN_FREE_ADAPTER_COUNT = 16

_NOTES_FIX = "run `parallax data prepare SOURCES --output` with the [notes] directory"


class Check(msgspec.Struct, frozen=True):
    name: str
    status: Literal["ok", "warning", "failed"]
    detail: str
    fix: str | None = None


class _CheckError(ParallaxError):
    """A failure whose fix is more specific than the default fix of its check."""

    def __init__(self, detail: str, fix: str) -> None:
        super().__init__(detail)
        self.fix = fix


def run_checks(config_file: Path) -> Iterator[Check]:
    """Yield the result of each check. One that depends on a failed check is not run."""
    try:
        config = load_node_config(config_file)
        check_site_identity(config)
    except SiteIdentityError as error:
        yield Check("configuration", "failed", error.detail, error.fix)
        return
    except ConfigurationError as error:
        yield Check("configuration", "failed", str(error), "correct the file")
        return
    yield Check("configuration", "ok", f"site {config.site_id}")
    yield _run_check("api", "correct the [api] table", _check_api, config)
    if (address := config.listen_address) is not None:
        address_fix = "set listen_address to a free port of this machine, such as 0.0.0.0:7400"
        yield _run_check("listen_address", address_fix, _check_listen_address, config, address)
    notes_check = Check("notes", "ok", "none needed: this site does not train")
    if config.participation.trains:
        notes_check = _run_check("notes", _NOTES_FIX, _check_notes, config)
    yield notes_check
    try:
        manifest = load_site_manifest(config)
        site = _get_site_index(config, manifest)
    except (ParallaxError, OSError) as error:
        default_fix = "copy ca.crt and the newest manifest.json from the authority"
        yield Check("manifest", "failed", str(error), getattr(error, "fix", default_fix))
        return
    yield _run_state_check("manifest", "see docs/recovery.md", _check_conflicts, config, manifest)
    disk_fix = "give the node's user a writable state_directory"
    yield _run_check("disk", disk_fix, _check_disk, config, manifest)
    # At a site that trains with privacy, the privacy check tests this directory.
    if not (config.participation.trains and manifest.training.privacy.enabled):
        budget_fix = "make the directory of notes.privacy_budget_file writable by the node's user"
        yield _run_check("budget", budget_fix, _check_budget_directory, config)
    device_fix = "correct worker.device, or install the GPU driver and a CUDA build of torch"
    device_check = _run_check("device", device_fix, _check_device, config)
    yield device_check
    if device_check.status != "failed":
        model_fix = "copy the consortium's base model, and set worker.model_directory to it"
        model_check = _run_check("model", model_fix, _check_model, config, manifest)
        yield model_check
        if config.participation.trains and "failed" not in (notes_check.status, model_check.status):
            yield _run_check("examples", _NOTES_FIX, _check_examples, config, manifest)
    if config.participation.trains:
        yield from _run_training_checks(config, manifest, notes_check.status != "failed")
    # Every node loads the enrolment file, also one that does not train.
    consent_fix = "restore the file that is named; if it is damaged and has no backup, move it away"
    yield _run_state_check("consent", consent_fix, _check_consent, config, manifest)
    certificate_fix = "restore key_file with mode 600, and certificate_file from the authority"
    certificate_check = _run_check(
        "certificate", certificate_fix, _check_certificate, config, manifest, site
    )
    yield certificate_check
    yield _check_tcp()
    if certificate_check.status != "failed":
        yield from asyncio.run(_check_neighbors(config, manifest, site))


def _run_training_checks(
    config: NodeConfig, manifest: Manifest, has_notes: bool
) -> Iterator[Check]:
    privacy_fix = "make notes.privacy_budget_file writable by the node's user, or restore it"
    privacy_check = _run_check("privacy", privacy_fix, _check_privacy, config, manifest)
    yield privacy_check
    is_blocked = manifest.training.privacy.enabled and privacy_check.status != "ok"
    if has_notes and not is_blocked:
        yield _run_check("training", _NOTES_FIX, _check_training, config, manifest)


def load_site_manifest(config: NodeConfig) -> Manifest:
    """Return the newer of `manifest_file` and the manifest in the state directory."""
    ca_pem = read_text_file(Path(config.ca_file)).encode()
    manifests = [verify_manifest(read_text_file(Path(config.manifest_file)).encode(), ca_pem)]
    if Path(config.state_directory, DATABASE_NAME).exists():
        manifests += filter(None, [_load_stored_manifest(Path(config.state_directory), ca_pem)])
    if manifests[0].genesis != manifests[-1].genesis:
        raise _CheckError(
            f"{config.manifest_file} and {config.state_directory} have different genesis records",
            "use this consortium's manifest, or a new state_directory for another consortium",
        )
    return select_start_manifest(manifests[-1], manifests[0])


def _load_stored_manifest(directory: Path, ca_pem: bytes) -> Manifest | None:
    """If the database is damaged, return the manifest that the node will salvage at its start."""
    try:
        signed = read_value(directory, MANIFEST_KEY)
        return verify_manifest(signed, ca_pem) if signed else None
    except ParallaxError:
        if not find_database_damage(directory):
            raise
    state = salvage_state(directory, directory / DATABASE_NAME)
    signed = state.values.get(MANIFEST_KEY) if state else None
    return verify_manifest(signed, ca_pem) if signed else None


def _run_state_check(
    name: str,
    default_fix: str,
    check: Callable[[NodeConfig, Manifest], Check | str],
    config: NodeConfig,
    manifest: Manifest,
) -> Check:
    """As `_run_check`, for a `check` that reads the database, which is verified if it fails."""
    result = _run_check(name, default_fix, check, config, manifest)
    directory = Path(config.state_directory)
    if result.status == "failed" and (cause := find_database_damage(directory)):
        fix = "restart the node, which replaces the database, and run doctor again"
        return Check(name, "failed", f"{directory / DATABASE_NAME} is damaged: {cause}", fix)
    return result


def _run_check(
    name: str, default_fix: str, check: Callable[..., Check | str], *arguments: object
) -> Check:
    """Call `check`, which returns the detail of a success or a complete result, or raises."""
    try:
        result = check(*arguments)
    except (ParallaxError, OSError) as error:
        return Check(name, "failed", str(error), getattr(error, "fix", default_fix))
    return result if isinstance(result, Check) else Check(name, "ok", result)


def _get_site_index(config: NodeConfig, manifest: Manifest) -> int:
    for index, site in enumerate(manifest.sites):
        if site.site_id == config.site_id and not site.removed:
            return index
    raise _CheckError(
        f"{config.site_id} is not a member in manifest {manifest.serial}",
        "correct site_id, or ask the authority to run `parallax consortium add`",
    )


def _check_conflicts(config: NodeConfig, manifest: Manifest) -> str:
    directory = Path(config.state_directory)
    if (directory / DATABASE_NAME).exists():
        stored = read_value(directory, CONFLICTING_MANIFESTS_KEY)
        for signed in msgspec.msgpack.decode(stored) if stored else ():
            if not is_descendant(manifest, other := decode_unverified_manifest(signed)):
                fix = "ask the authority to run `parallax consortium reconcile`"
                raise _CheckError(describe_conflict(manifest, other), fix)
        fork = read_fork(directory)
        if fork is not None and fork.own_row.record.generation >= manifest.started_generation:
            fix = "ask the authority to run `parallax recover`"
            raise _CheckError("the site has stopped because the ledger has two histories", fix)
    return f"{manifest.name}, serial {manifest.serial}"


def _check_api(config: NodeConfig) -> Check | str:
    api = config.api
    parse_listen_address(api)
    check_listen_address("api.listen_address", api.listen_address, config.state_directory)
    _check_writable_directory(Path(api.access_log_directory))
    scheme = "http" if create_tls_context(api) is None else "https"
    detail = f"{scheme}://{api.listen_address}, {len(api.keys)} API keys"
    if not (api.keys or api.oidc) and (marker := KeyMarker(api)).is_stored():
        raise ConfigurationError(
            "the API refuses every request, because its last key was removed; add one with "
            f"`parallax api-key NAME`, or delete {marker.path} and restart to admit local users"
        )
    if api.oidc is not None:
        from parallax_walk.serving.oidc import fetch_signing_keys

        detail += f", {len(fetch_signing_keys(api.oidc))} signing keys of {api.oidc.issuer}"
    if api.tls_certificate_file is None:
        return detail
    certificate = load_certificate(api.tls_certificate_file)
    period = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    fix = "replace api.tls_certificate_file"
    return _check_validity("api", detail, "the API's certificate", *period, fix)


def _check_listen_address(config: NodeConfig, address: str) -> str:
    if has_common_socket(address, config.api.listen_address):
        raise ConfigurationError(f"listen_address and api.listen_address both need {address}")
    check_listen_address("listen_address", address, config.state_directory)
    return address


def _check_notes(config: NodeConfig) -> Check | str:
    try:
        notes = open_notes(config.notes)
        notes.get_training_note(0)
    except ConfigurationError as error:
        if str(error) != RESTORE_MESSAGE:
            raise
        detail, _, fix = RESTORE_MESSAGE.partition("; ")
        raise _CheckError(detail, fix) from None
    detail = f"{notes.training_note_count:,} training, {notes.held_out_note_count:,} held out"
    if problem := find_notes_problem(config.notes, notes):
        return Check("notes", "warning", f"{detail}; {problem[0]}", problem[1])
    return detail


def _check_disk(config: NodeConfig, manifest: Manifest) -> str:
    directory = Path(config.state_directory)
    existing = _check_writable_directory(directory)
    if existing == directory and (mode := stat.S_IMODE(directory.stat().st_mode)) & 0o077:
        raise _CheckError(f"{directory} has mode {mode:03o}", f"run `chmod 700 {directory}`")
    patterns = f"{DATABASE_NAME}*", WRITE_COUNT_NAME, f"{MARKER_NAME}*", BLOB_DIRECTORY_NAME
    paths = [path for pattern in patterns for path in directory.glob(pattern)]
    _check_access([*paths, get_runtime_directory()], os.R_OK | os.W_OK)
    _check_access([*directory.glob(f"{BLOB_DIRECTORY_NAME}/*")], os.R_OK)
    _check_access(list_last_run_paths(config, manifest.genesis.hash), os.R_OK)
    _check_last_run_copies(config, manifest)
    adapter_count = _MIN_FREE_ADAPTER_COUNT + config.retained_version_count
    adapter_count += len(manifest.retained_versions)
    # A weight takes at most 4 bytes. Pins rarely reach their limit, so they count the usual 1.
    bytes_per_weight = 4 * adapter_count + MAX_LEASE_COUNT
    required_bytes = _MIN_FREE_BYTES + bytes_per_weight * manifest.model.parameter_count
    free_bytes = shutil.disk_usage(existing).free
    detail = f"{free_bytes / 1e9:.1f} GB free for {directory}"
    if free_bytes < required_bytes:
        raise _CheckError(detail, f"free at least {required_bytes / 1e9:.1f} GB")
    return detail


def _check_budget_directory(config: NodeConfig) -> str:
    directory = Path(config.notes.privacy_budget_file).parent
    _check_writable_directory(directory)
    return f"{directory} is writable"


def _check_writable_directory(directory: Path) -> Path:
    """Return `directory`, or the existing ancestor in which the node would create it."""
    existing = next(path for path in (directory, *directory.parents) if path.exists())
    if not existing.is_dir() or not os.access(existing, os.W_OK | os.X_OK):
        raise ConfigurationError(f"{existing} is not a writable directory")
    return existing


def _check_last_run_copies(config: NodeConfig, manifest: Manifest) -> None:
    directory = Path(config.state_directory)
    has_run = all((directory / name).exists() for name in (DATABASE_NAME, MARKER_NAME))
    if not (config.notes.privacy_budget_copies and has_run):
        return
    marker = read_value(directory, MARKER_KEY)
    for path in list_unavailable_copies(config, manifest.genesis.hash, marker) if marker else ():
        raise _CheckError(
            f"cannot read {path}, without which the node does not start after a reboot",
            "mount the disk in notes.privacy_budget_copies",
        )


def _check_access(paths: list[Path], mode: int) -> None:
    for path in paths:
        if not os.access(path, mode) and os.path.exists(path):
            action = "read and write" if mode & os.W_OK else "read"
            fix = "run doctor as the node's user, and make that user the owner with `chown -R`"
            raise _CheckError(f"this user cannot {action} {path}", fix)


def _check_model(config: NodeConfig, manifest: Manifest) -> Check | str:
    from parallax_walk.admin.model_check import verify_site_model
    from parallax_walk.model.probes import ModelMismatchError

    model = manifest.model
    try:
        verify_site_model(model, config.worker, config.participation.trains)
    except ModelMismatchError as error:
        raise _CheckError(error.cause, error.fix) from None
    if model.tiny is not None:
        return f"{model.name} is built in"
    detail = f"{model.name} matches the manifest's {len(model.file_hashes)} file hashes"
    if model.probes is None:
        fix = "ask the authority to run `parallax consortium pin-model`"
        return Check("model", "warning", f"{detail}, but no probes pin its results", fix)
    return f"{detail} and its probes"


def _check_examples(config: NodeConfig, manifest: Manifest) -> Check | str:
    counts = count_answers(config, manifest)
    if not counts:
        return "none found in the notes"
    detail, fixes = describe_counts(counts), list_fixes(counts, manifest.training.sequence_length)
    if not fixes:
        return detail
    is_trained = "training" not in counts or counts["training"].outcomes[Outcome.WHOLE]
    return Check("examples", "warning" if is_trained else "failed", detail, "; ".join(fixes))


def _check_device(config: NodeConfig) -> str:
    import torch

    from parallax_walk.model.adapter_model import select_device

    select_device(config.worker.select_inference_device().device)
    return f"{select_device(config.worker.device)}, torch {torch.__version__}"


def _check_privacy(config: NodeConfig, manifest: Manifest) -> Check | str:
    if not manifest.training.privacy.enabled:
        fix = "unless the notes are public, ask the authority to set training.privacy.enabled=true"
        return Check("privacy", "warning", "off: model updates can reveal note text", fix)
    status = check_budget_files(config, manifest)
    detail = status.describe_spending()
    if status.error is not None:
        return Check("privacy", "failed", detail, "see docs/privacy.md, A lost budget file")
    try:
        plan_next_step(config, manifest, unit_count=1)
    except PrivacyBudgetError:
        fix = "the site still serves; it trains again with new patients or a higher epsilon"
        return Check("privacy", "warning", f"{detail}; the rest covers no full step", fix)
    return detail


def _check_consent(config: NodeConfig, manifest: Manifest) -> Check | str:
    consent = Consent(config, load_enrolment(config))
    try:
        consent.record_budget_guarantee(read_budget_guarantee(config, manifest))
    except ParallaxError as error:
        consent.budget_read_error = str(error)
    if objection := consent.get_privacy_objection(manifest):
        return Check("consent", "warning", objection, "agree, or ask the authority to undo it")
    directory = Path(config.state_directory)
    has_run = (directory / DATABASE_NAME).exists() and read_value(directory, ACCEPTOR_KEY)
    if has_run and consent.has_notes and not consent.has_limits:
        detail = "no enrolment is recorded, so the site trains only if another site has a copy"
        fix = (
            "set max_epsilon and max_delta, or requires_privacy = false, under [participation] in "
            "node.toml, or put back privacy-budget.enrolment.toml, and restart the node; a restart "
            "alone suffices only if `parallax status` does not call the enrolment lost"
        )
        return Check("consent", "warning", detail, fix)
    return consent.get_idle_reason() or "node.toml allows training under this manifest"


def _check_training(config: NodeConfig, manifest: Manifest) -> Check | str:
    contribution = predict_contribution(config, manifest)
    if contribution.is_limited_by_speed:
        fix = "use a faster worker.device, or ask the authority to raise walk.visit_deadline_s"
    elif contribution.step_scale < WEAK_STEP_SCALE:
        fix = "add notes with `parallax data prepare`; repeated notes count once"
    else:
        return contribution.describe_steps()
    return Check("training", "warning", contribution.describe_steps(), fix)


def _check_certificate(config: NodeConfig, manifest: Manifest, site: int) -> Check | str:
    key = load_private_key(config.key_file).public_key()
    certificate, successors = load_site_chain(config.certificate_file, manifest)
    serial = get_certificate_serial(certificate)
    ca_chain = verify_ca_chain(load_certificate(config.ca_file), successors)
    if not is_issued_by(certificate, ca_chain):
        raise _CheckError(f"{config.ca_file} did not issue {serial}", RENEWAL_FIX)
    if get_common_name(certificate) != config.site_id:
        raise _CheckError(
            f"{config.certificate_file} belongs to {get_common_name(certificate)}",
            f"copy certificates/{config.site_id}.crt from the authority",
        )
    if get_public_key(certificate) != key:
        raise _CheckError(
            f"{config.key_file} is not the key of {config.certificate_file}",
            f"set key_file to the certified key; if it is lost, {REKEY_FIX}",
        )
    if manifest.is_revoked(serial, key.public_bytes_raw()):
        raise _CheckError(f"certificate {serial} is revoked", REKEY_FIX)
    if key.public_bytes_raw() != manifest.sites[site].public_keys[-1]:
        raise _CheckError(
            f"{config.key_file} is not this site's newest key in manifest {manifest.serial}",
            NEW_KEY_FIX,
        )
    expiry, name, fix = CertificateMonitor(config, manifest).get_expiry()
    start = certificate.not_valid_before_utc
    return _check_validity("certificate", f"serial {serial}", name, start, expiry, fix)


def _check_validity(
    check_name: str, detail: str, name: str, start: datetime, expiry: datetime, fix: str
) -> Check | str:
    now = datetime.now(UTC)
    if now < start:
        raise _CheckError(f"{name} is not valid yet", "synchronize the system clock")
    if now > expiry:
        raise _CheckError(f"{name} expired on {expiry:%Y-%m-%d}", fix)
    detail += f"; {name} is valid until {expiry:%Y-%m-%d}"
    if expiry - now < CERTIFICATE_WARNING_PERIOD:
        return Check(check_name, "warning", detail, fix)
    return detail


def _check_tcp() -> Check:
    if not is_slow_after_idle():
        return Check("tcp", "ok", "idle links keep their congestion window")
    detail = "idle links repeat TCP slow start, which adds several round trips to each handoff"
    fix = "run `modprobe tcp_bbr`, or set the sysctl net.ipv4.tcp_slow_start_after_idle to 0"
    return Check("tcp", "warning", detail, fix)


async def _check_neighbors(config: NodeConfig, manifest: Manifest, site: int) -> list[Check]:
    neighbors = list_neighbors(config, manifest, site)
    results = await asyncio.gather(
        *(probe_neighbor(config, manifest, site, neighbor.site) for neighbor in neighbors)
    )
    checks = [
        describe_probe(neighbor, result, config.listen_address is not None)
        for neighbor, result in zip(neighbors, results, strict=True)
    ]
    advertised_address = manifest.sites[site].address
    if advertised_address is not None and config.listen_address is None:
        detail = f"the manifest advertises {advertised_address}, but listen_address is not set"
        fix = "set listen_address, or ask for `parallax consortium update --outbound-only`"
        checks.append(Check("listener", "warning", detail, fix))
    skews = [result.clock_skew_s for result in results if result.clock_skew_s is not None]
    if skews:
        checks.append(describe_clock_skew(skews))
    return checks


def describe_probe(neighbor: NeighborSpec, result: ProbeResult, is_listening: bool) -> Check:
    name = f"neighbor {neighbor.site_id}"
    if result.address is None:
        if is_listening:
            return Check(name, "ok", "outbound-only: it dials this site, so it was not probed")
        return Check(name, "failed", "neither end accepts connections", "set listen_address")
    if result.error is None:
        return Check(
            name, "ok", f"{result.address}, round trip {(result.round_trip_s or 0) * 1000:.1f} ms"
        )
    if result.is_revoked:
        fix = REKEY_FIX
    elif result.is_refused:
        fix = "push the newest manifest to both sites, and run `parallax doctor` at the neighbor"
    else:
        fix = f"check that its node runs, and that the firewalls allow TCP to {result.address}"
    return Check(name, "failed", result.error, fix)


def describe_clock_skew(skews_s: list[float]) -> Check:
    """Skew never affects safety. It affects certificate validity and log timestamps."""
    skew_s = max(skews_s, key=abs)
    detail = f"the largest skew to a neighbor is {skew_s:+.2f} s"
    if abs(skew_s) > MAX_CLOCK_SKEW_S:
        return Check("clock", "warning", detail, "enable NTP on both hosts")
    return Check("clock", "ok", detail)
