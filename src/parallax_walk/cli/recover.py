"""`parallax recover`: restart the walk after losses beyond the fault model."""

from functools import partial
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
from parallax_walk.status import PauseCause

if TYPE_CHECKING:
    from parallax_walk.admin.recovery import RecoveryRequest
    from parallax_walk.config.manifest import Manifest
    from parallax_walk.serving.client import Client

YesOption = Annotated[bool, typer.Option("--yes", help="Sign without asking for confirmation.")]
AbsentSitesOption = Annotated[
    bool,
    typer.Option(
        "--absent-sites-stopped",
        help="State that the sites which take no part are stopped, and will not start again with "
        "their old manifest. If they are only cut off, they go on training a second model.",
    ),
]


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
    is_first_start: Annotated[
        bool,
        typer.Option(
            "--first-start",
            help="Start a new consortium without its absent members. It states that the walk has "
            "never run, and is refused if a site has lost state or spent privacy budget.",
        ),
    ] = False,
    is_confirmed: YesOption = False,
    are_absent_sites_stopped: AbsentSitesOption = False,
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
    """Resume from the newest surviving weights after lost acceptors, restores or a fork.

    Run it again after an interruption: it continues where it stopped.
    """
    from parallax_walk.admin import distribution, recovery
    from parallax_walk.config.manifest_lineage import check_successor
    from parallax_walk.storage.files import write_file

    authority = None if request_file else open_authority(authority_directory)
    with create_client(urls, api_key, ca_file) as client:
        check_preconditions = partial(_check_preconditions, client, force, is_first_start)
        if authority is None:
            assert request_file is not None
            manifest = distribution.fetch_manifest(client)
            if recovery.is_recovery_unfinished(client, manifest, was_interrupted=False):
                raise recovery.RecoveryError(
                    f"both phases of generation {manifest.generation} are signed and pushed; "
                    "`parallax status` shows what the walk waits for"
                )
            check_preconditions(observation_s)
            request = recovery.create_request(client, timeout_s, is_first_start)
            write_file(request_file, msgspec.json.encode(request))
            print_result(
                as_json,
                {"request_file": str(request_file), **_summarize_request(request)},
                _describe_request(request),
                f"Sign it with `parallax consortium sign-recovery {request_file}`.",
            )
            return
        # It exists from the signature of a plan until the command has reported the result.
        marker_file = authority.directory / "recovery-in-progress"
        manifest, current = authority.load_manifest(), distribution.fetch_manifest(client)
        notice = ""
        if manifest != current:
            check_successor(current, manifest)
            notice = (
                f"The node has manifest {current.serial}, so this also pushes what the authority "
                f"has signed up to manifest {manifest.serial}."
            )
        if recovery.is_recovery_unfinished(client, manifest, marker_file.exists()):
            if current.recovery != manifest.recovery:
                _confirm_request(_get_signed_request(manifest), is_confirmed, notice)
                if not is_confirmed:
                    recovery.check_signed_plan_current(client, manifest)
                distribution.push_manifest(client, authority.read_signed_manifest(), force=True)
        else:
            check_preconditions(observation_s)

            def check_request(request: "RecoveryRequest") -> "RecoveryRequest":
                if not are_absent_sites_stopped:
                    recovery.check_memberships_fenced(authority, request)
                return request

            def sign_and_push(request: "RecoveryRequest") -> "Manifest":
                recovery.sign_request(authority, request)
                signed = authority.read_signed_manifest()
                return distribution.push_manifest(client, signed, force=True)

            # Sites can return or fail during a prompt, so the checks are repeated after each.
            if manifest != current or not distribution.is_recovery_pending(manifest):
                request = check_request(recovery.create_fence_request(client, manifest))
                _confirm_request(request, is_confirmed, notice)
                if not is_confirmed:
                    latest = recovery.create_fence_request(client, manifest)
                    check_preconditions(0 if latest == request else observation_s)
                    check_request(latest)
                sign_and_push(request)
            request, notice = (
                check_request(recovery.create_plan_request(client, timeout_s, is_first_start)),
                "",
            )
            while True:
                _confirm_request(request, is_confirmed, notice)
                if is_confirmed:
                    break
                latest = check_request(
                    recovery.create_plan_request(client, timeout_s, is_first_start)
                )
                if recovery.has_same_outcome(request, latest):
                    break
                request = latest
                notice = "The plan has changed with the state of the sites; confirm it again."
            write_file(marker_file, b"")
            manifest = sign_and_push(request)
        request = _get_signed_request(manifest)
        if current.recovery == manifest.recovery:
            print_text(f"Already signed and pushed. {_describe_request(request)}", err=True)
            if force:
                print_text("Once this run succeeds, repeat it for another recovery.", err=True)
        pause_reason = recovery.wait_for_resumption(client, manifest, timeout_s)
        has_update = not pause_reason and recovery.wait_for_first_update(
            client, manifest, timeout_s
        )
        status = client.get_status()
    if not has_update and status.pause_cause == PauseCause.NO_TRAINER:
        pause_reason = status.pause_reason
    if pause_reason is not None:
        print_text(
            f"{pause_reason}. See the trainer line of `parallax status` at each site: with "
            "privacy, a site may first have to hear from more members, or declare its spending.",
            err=True,
        )
    elif (
        manifest.training.privacy.enabled
        and request.plan
        and request.plan.may_have_lost_saved_updates
    ):
        print_text(
            "Restored sites neither train nor evaluate until they declare their privacy spending. "
            "See the trainer line of `parallax status` at each site.",
            err=True,
        )
    if status.pause_cause in recovery.OPERATOR_PAUSE_CAUSES:
        outcome = f"is recovered, and paused ({status.pause_reason})"
    elif pause_reason is not None:
        outcome = "is recovered, and waits for trainers"
    else:
        outcome = "has resumed" if has_update else "is recovered, and has no update yet"
    print_result(
        as_json,
        {**_summarize_request(request), "serial": manifest.serial, "has_update": has_update},
        f"The walk {outcome} in generation {manifest.generation}.",
    )
    marker_file.unlink(missing_ok=True)


def sign_recovery(
    request_file: Annotated[Path, typer.Argument(help="From `parallax recover --write-request`.")],
    is_confirmed: YesOption = False,
    are_absent_sites_stopped: AbsentSitesOption = False,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Sign one phase of a recovery on an offline machine."""
    from parallax_walk.admin.recovery import (
        RecoveryRequest,
        check_memberships_fenced,
        replace_outdated_plan,
        sign_request,
    )
    from parallax_walk.config.loading import read_text_file

    try:
        request = msgspec.json.decode(read_text_file(request_file), type=RecoveryRequest)
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{request_file} is not a recovery request: {error}") from None
    authority, notice = open_authority(authority_directory), ""
    if (replacement := replace_outdated_plan(request, authority.load_manifest())) != request:
        request, notice = replacement, "This replaces the signed plan, which has older weights."
    if not are_absent_sites_stopped:
        check_memberships_fenced(authority, request)
    _confirm_request(request, is_confirmed, notice)
    manifest = sign_request(authority, request)
    next_step = "`parallax status`" if request.plan else "`parallax recover --write-request` again"
    print_result(
        as_json,
        {"serial": manifest.serial, "manifest_file": str(authority.manifest_file)},
        f"Signed manifest {manifest.serial}. Run `parallax consortium push "
        f"{authority.manifest_file}`, then {next_step}.",
    )


def _check_preconditions(
    client: "Client", force: bool, is_first_start: bool, observation_s: float
) -> None:
    from parallax_walk.admin import distribution, recovery

    if is_first_start:
        recovery.check_first_start(client)
    recovery.check_majority_reachable(client)
    if not force and not distribution.is_recovery_pending(distribution.fetch_manifest(client)):
        recovery.check_walk_stopped(client, observation_s)
        if is_first_start:
            # Sites may have returned during the observation.
            recovery.check_first_start(client)


def _get_signed_request(manifest: "Manifest") -> "RecoveryRequest":
    from parallax_walk.admin.recovery import RecoveryRequest, get_signed_plan

    return RecoveryRequest(manifest.genesis.hash, manifest.generation, get_signed_plan(manifest))


def _confirm_request(request: "RecoveryRequest", is_confirmed: bool, notice: str = "") -> None:
    print_text(f"{_describe_request(request)}\n{notice}".rstrip(), err=True)
    if not is_confirmed:
        typer.confirm("Sign this?", abort=True, err=True)


def _describe_request(request: "RecoveryRequest") -> str:
    if request.plan is None:
        return (
            f"Phase 1 of 2: stop generation {request.generation - 1} for good. The walk then "
            "cannot continue until phase 2 is signed, even if the lost acceptors return."
        )
    record = request.plan.entry.record
    may_have_lost = request.plan.may_have_lost_saved_updates
    warning = "\nSaved updates may have been lost." if may_have_lost else ""
    if may_have_lost and record.recovery is not None:
        warning += f" Readers continue at step {record.published.step}, above every earlier step."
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
