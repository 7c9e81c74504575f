"""`parallax recover`: restart the walk after losses beyond the fault model."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    open_authority,
    print_result,
)
from parallax_walk.cli.api_options import (
    ApiKeyOption,
    CaFileOption,
    JsonOption,
    UrlOption,
    create_client,
    print_text,
)
from parallax_walk.errors import ConfigurationError

if TYPE_CHECKING:
    from parallax_walk.admin.authority import Authority
    from parallax_walk.admin.recovery import RecoveryRequest
    from parallax_walk.config.manifest import Manifest

YesOption = Annotated[bool, typer.Option("--yes", help="Sign without asking for confirmation.")]


def recover_walk(
    request_file: Annotated[
        Path | None,
        typer.Option(
            "--write-request",
            help="For an offline CA: write the next phase to this file, for "
            "`parallax consortium sign-recovery`, instead of signing it.",
        ),
    ] = None,
    force: Annotated[
        bool, typer.Option("--force", help="Stop and recover a walk that can make progress.")
    ] = False,
    is_confirmed: YesOption = False,
    observation_s: Annotated[
        float, typer.Option("--observe", min=0, help="Seconds to watch for progress first.")
    ] = 30.0,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, help="Seconds to wait in each phase.")
    ] = 300.0,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Resume from the newest surviving state when too many acceptors are lost for good.

    Run it again after an interruption: it continues where it stopped.
    """
    from parallax_walk.admin import distribution, recovery
    from parallax_walk.storage.files import write_file

    authority = None if request_file else open_authority(authority_directory)
    with create_client(urls, api_key, ca_file) as client:
        recovery.check_majority_reachable(client)
        if not force and not distribution.is_recovery_pending(distribution.fetch_manifest(client)):
            recovery.check_walk_stopped(client, observation_s)
        if authority is None:
            assert request_file is not None
            request = recovery.create_request(client, timeout_s)
            write_file(request_file, msgspec.json.encode(request))
            print_result(
                as_json,
                {"request_file": str(request_file), **_summarize_request(request)},
                _describe_request(request),
                f"Sign it with `parallax consortium sign-recovery {request_file}`.",
            )
            return
        previous_recovery = distribution.fetch_manifest(client).recovery
        manifest = distribution.push_manifest(client, authority.read_signed_manifest(), force=True)
        summary = {}
        while manifest.recovery == previous_recovery:
            request = recovery.create_request(client, timeout_s)
            manifest = _sign_request(authority, request, is_confirmed)
            distribution.push_manifest(client, authority.read_signed_manifest(), force=True)
            summary = _summarize_request(request)
        recovery.wait_for_resumption(client, manifest, timeout_s)
    print_result(
        as_json,
        {**summary, "generation": manifest.generation, "serial": manifest.serial},
        f"The walk has resumed in generation {manifest.generation}.",
    )


def sign_recovery(
    request_file: Annotated[Path, typer.Argument(help="From `parallax recover --write-request`.")],
    is_confirmed: YesOption = False,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Sign one phase of a recovery on an offline machine."""
    from parallax_walk.admin.recovery import RecoveryRequest
    from parallax_walk.config.loading import read_text_file

    try:
        request = msgspec.json.decode(read_text_file(request_file), type=RecoveryRequest)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{request_file} is not a recovery request: {error}") from None
    authority = open_authority(authority_directory)
    manifest = _sign_request(authority, request, is_confirmed)
    next_step = "`parallax status`" if request.plan else "`parallax recover --write-request` again"
    print_result(
        as_json,
        {"serial": manifest.serial, "manifest_file": str(authority.manifest_file)},
        f"Signed manifest {manifest.serial}. Run `parallax consortium push "
        f"{authority.manifest_file}`, then {next_step}.",
    )


def _sign_request(
    authority: "Authority", request: "RecoveryRequest", is_confirmed: bool
) -> "Manifest":
    from parallax_walk.admin.recovery import sign_request

    print_text(_describe_request(request), err=True)
    if not is_confirmed:
        typer.confirm("Sign this?", abort=True, err=True)
    return sign_request(authority, request)


def _describe_request(request: "RecoveryRequest") -> str:
    if request.plan is None:
        return (
            f"Phase 1 of 2: stop generation {request.generation - 1} for good. The walk then "
            "cannot continue until phase 2 is signed, even if the lost acceptors return."
        )
    record = request.plan.entry.record
    may_have_lost = request.plan.may_have_lost_saved_updates
    warning = "\nSaved updates may have been lost." if may_have_lost else ""
    return (
        f"Phase 2 of 2: start generation {request.generation} at step {record.step}, with weights "
        f"{record.weights_hash.hex()[:12]}.\n{request.plan.explanation}{warning}"
    )


def _summarize_request(request: "RecoveryRequest") -> dict[str, object]:
    if request.plan is None:
        return {"phase": 1, "generation": request.generation}
    return {
        "phase": 2,
        "generation": request.generation,
        "step": request.plan.entry.record.step,
        "weights_hash": request.plan.entry.record.weights_hash.hex(),
        "may_have_lost_saved_updates": request.plan.may_have_lost_saved_updates,
        "explanation": request.plan.explanation,
    }
