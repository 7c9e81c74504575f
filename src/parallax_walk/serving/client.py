"""A synchronous client that never returns an older version than it has returned before.

with Client(["https://a.example:8400", "https://b.example:8400"], api_key=key) as client:
    answer = client.complete("Chief complaint:", max_tokens=32)
    print(answer.step, answer.text)
"""

import json
import shutil
import tempfile
import time
import zipfile
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, Any, Self, TypeVar

import msgspec

from parallax_walk.config.user_state import get_default_state_directory
from parallax_walk.errors import ConfigurationError, ReadRefusedError, StorageError
from parallax_walk.evaluation.local_types import DEFAULT_NOTE_COUNT, LocalEvaluation, LocalRequest
from parallax_walk.protocol.records import Record
from parallax_walk.serving.durable_files import move_new_directory
from parallax_walk.serving.step_store import StepStore
from parallax_walk.serving.transport import SiteError, Transport, decode_json
from parallax_walk.serving.wire import (
    DEFAULT_TIMEOUT_S,
    DEFAULT_URL,
    GENESIS_HEADER,
    MAX_LEDGER_PAGE_SIZE,
    MIN_STEP_HEADER,
    MODEL_NAME,
    STEP_HEADER,
    LedgerItem,
    format_adapter_name,
    format_model_name,
)
from parallax_walk.status import FleetSite, NodeStatus, RecoveryPlan, SiteStatus, VersionStatus

Result = TypeVar("Result")
AddFiles = Callable[[Path], None]

# The reads from one site, if other readers raise the stored step during each of them.
MAX_READ_ATTEMPTS = 3


@dataclass(frozen=True)
class Answer:
    text: str
    step: int
    weights_hash: str
    finish_reason: str
    url: str
    run: int = 1


class VersionsBody(msgspec.Struct):
    data: list[VersionStatus]
    withdrawn_steps: list[int] = []

    def get_reached_step(self, min_step: int) -> int:
        """Return the newest listed step. A withdrawn one counts only up to `min_step`."""
        steps = [min(step, min_step) for step in self.withdrawn_steps]
        return max([*steps, *(version.step for version in self.data)], default=0)


class ModelBody(msgspec.Struct):
    genesis_hash: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]


class MessageBody(msgspec.Struct):
    content: str


class ChoiceBody(msgspec.Struct):
    finish_reason: str
    text: str = ""
    message: MessageBody | None = None


class AnswerBody(msgspec.Struct):
    step: int
    weights_hash: str
    choices: tuple[ChoiceBody]
    run: int = 1


class Client:
    """Talks to the first of `urls` that answers. One instance can serve several threads.

    The highest step seen is stored under `state_directory` and sent as `min_step`. `timeout_s`
    limits the wait for one site, and `retry_timeout_s` the retries after temporary refusals.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = DEFAULT_URL,
        api_key: str | None = None,
        ca_file: str | Path | None = None,
        state_directory: str | Path | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        retry_timeout_s: float = 10.0,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self._transport = Transport(urls, api_key, ca_file, timeout_s, retry_timeout_s)
        self._state_directory = Path(state_directory or get_default_state_directory())
        self._genesis_hash: str | None = None
        self._timeout_s = timeout_s
        self._site_count = len(urls)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def complete(self, prompt: str, *, step: int | None = None, **parameters: Any) -> Answer:
        """Continue `prompt`. `step` pins a version; `parameters` are those of the HTTP API."""
        return self._request_answer("/v1/completions", {**parameters, "prompt": prompt}, step)

    def chat(
        self, messages: Sequence[Mapping[str, str]], *, step: int | None = None, **parameters: Any
    ) -> Answer:
        """Answer `messages`, each with a `role` and a `content`. See `complete`."""
        body = {**parameters, "messages": messages}
        return self._request_answer("/v1/chat/completions", body, step)

    def export_version(
        self,
        output_directory: str | Path,
        step: int | None = None,
        add_files: AddFiles | None = None,
        *,
        renews_lease: bool = True,
    ) -> Path:
        """Download a PEFT adapter into a new subdirectory named by its step, and return it.

        `add_files` gets the directory before it has its final path. Without `renews_lease`, the
        site does not count `step` among those that it keeps for its readers.
        """
        query = "" if renews_lease else "?lease=false"
        return self._export_adapter(Path(output_directory), step, False, add_files, query)

    def export_best_version(
        self, output_directory: str | Path, add_files: AddFiles | None = None
    ) -> Path:
        """Export the best version of the first site that has reached the highest step seen."""
        return self._export_adapter(Path(output_directory), None, True, add_files)

    def list_versions(self) -> list[VersionStatus]:
        """List the first site that has reached the highest step seen, or else the least behind."""
        genesis_hash, min_step = self.get_genesis_hash(), 0
        # Listing stores no step, so it needs no writable state_directory.
        with suppress(StorageError):
            min_step = StepStore(self._state_directory, genesis_hash).read_step()
        return self.fetch_versions(min_step).data

    def fetch_versions(self, min_step: int) -> VersionsBody:
        """Ask the first site that has reached `min_step`, or else the least behind."""
        genesis_hash = self.get_genesis_hash()
        outdated_lists = []

        def list_from_site(url: str) -> VersionsBody:
            versions = self._request_versions(url, genesis_hash)
            if versions.get_reached_step(min_step) < min_step:
                outdated_lists.append(versions)
                raise SiteError(f"the site has not reached step {min_step}")
            return versions

        try:
            return self._transport.call_with_failover(list_from_site)
        except (SiteError, ReadRefusedError):
            if not outdated_lists:
                raise
            return max(outdated_lists, key=lambda item: item.get_reached_step(min_step))

    def find_version(self, step: int, genesis_hash: str) -> VersionStatus:
        """Return the version at `step` from the first site of `genesis_hash` that stores it."""

        def find_at_site(url: str) -> VersionStatus:
            versions = {item.step: item for item in self._request_versions(url, genesis_hash).data}
            if step not in versions:
                raise SiteError(
                    f"the node stores no version at step {step}; it stores steps {list(versions)}"
                )
            return versions[step]

        return self._transport.call_with_failover(find_at_site)

    def get_status(self) -> NodeStatus:
        return self._get_json("/admin/status", NodeStatus)

    def list_sites(self) -> list[SiteStatus]:
        return self._get_json("/admin/sites", list[SiteStatus])

    def list_fleet(self) -> list[FleetSite]:
        """Ask every member for its state. Those with problems come first."""
        return self._get_json("/admin/fleet", list[FleetSite])

    def read_ledger(self, first_slot: int, limit: int) -> list[Record]:
        """Return up to `limit` stored records from `first_slot` on. Slots may be missing."""
        records: list[Record] = []
        while len(records) < limit:
            page_size = min(limit - len(records), MAX_LEDGER_PAGE_SIZE)
            route = f"/admin/ledger?first_slot={first_slot}&limit={page_size}"
            page = self._get_json(route, list[LedgerItem])
            if not page:
                break
            records += [item.record for item in page]
            first_slot = page[-1].slot + 1
        return records

    def get_signed_manifest(self) -> bytes:
        return self._request_bytes("/admin/manifest")

    def list_signed_manifests(self) -> list[bytes]:
        """Return the node's manifest, followed by any that conflict with it."""
        return self._get_json("/admin/manifests", list[bytes])

    def install_manifest(self, signed_manifest: bytes) -> None:
        self._request_bytes("/admin/manifest", signed_manifest)

    def upload_weights(self, weights_hash: bytes, snapshot: bytes) -> None:
        self._request_bytes(f"/admin/weights/{weights_hash.hex()}", snapshot)

    def plan_recovery(self) -> RecoveryPlan:
        return self._get_json("/admin/recovery", RecoveryPlan)

    def start_local_evaluation(
        self, step: int | None = None, note_count: int = DEFAULT_NOTE_COUNT
    ) -> LocalEvaluation:
        """Start to score a version on the site's own held-out notes."""
        body = msgspec.json.encode(LocalRequest(step, note_count))
        return decode_json(self._request_bytes("/admin/evaluation", body), LocalEvaluation)

    def get_local_evaluation(self) -> LocalEvaluation | None:
        body_type: Any = LocalEvaluation | None
        return self._get_json("/admin/evaluation", body_type)

    def _request_bytes(self, route: str, body: bytes | None = None) -> bytes:
        return self._transport.call_with_failover(
            lambda url: self._transport.send_request(url + route, body).data
        )

    def _get_json(self, route: str, body_type: type[Result]) -> Result:
        return self._transport.call_with_failover(
            lambda url: decode_json(self._transport.send_request(url + route).data, body_type)
        )

    def get_genesis_hash(self) -> str:
        if self._genesis_hash is None:
            self._genesis_hash = self._get_json(f"/v1/models/{MODEL_NAME}", ModelBody).genesis_hash
        return self._genesis_hash

    def _request_versions(self, url: str, genesis_hash: str) -> VersionsBody:
        headers = {GENESIS_HEADER: genesis_hash}
        response = self._transport.send_request(f"{url}/v1/versions", None, headers)
        return decode_json(response.data, VersionsBody)

    def _export_adapter(
        self,
        parent: Path,
        step: int | None,
        selects_best: bool,
        add_files: AddFiles | None,
        query: str = "",
    ) -> Path:
        try:
            return self._write_adapter(parent, step, selects_best, add_files, query)
        except OSError as error:
            raise StorageError(f"cannot export to {parent}: {error}") from None

    def _write_adapter(
        self,
        parent: Path,
        step: int | None,
        selects_best: bool,
        add_files: AddFiles | None,
        query: str,
    ) -> Path:
        parent.mkdir(parents=True, exist_ok=True)
        # A repeated selection of the same best version needs no second download.
        downloaded_steps: list[int] = []
        with tempfile.TemporaryDirectory(dir=parent, prefix=".parallax-export-") as staging:

            def download_adapter(
                url: str, headers: Mapping[str, str], timeout_s: float, step: int | None = step
            ) -> tuple[int, str]:
                for earlier_download in Path(staging).iterdir():
                    shutil.rmtree(earlier_download)
                route = f"/v1/versions/{'latest' if step is None else step}/adapter.zip{query}"
                response = self._transport.send_request(
                    url + route, None, headers, False, timeout_s
                )
                with response, tempfile.TemporaryFile(dir=staging) as archive:
                    shutil.copyfileobj(response, archive)
                    try:
                        zipfile.ZipFile(archive).extractall(staging)
                    except zipfile.BadZipFile as error:
                        raise SiteError(f"the download is corrupt: {error}") from None
                served_step = int(response.headers[STEP_HEADER])
                return served_step, format_adapter_name(served_step)

            def download_best(
                url: str, headers: Mapping[str, str], timeout_s: float
            ) -> tuple[int, str]:
                """`min_step` applies to the site's newest step, because the best can be older."""
                versions = self._request_versions(url, headers[GENESIS_HEADER])
                min_step = int(headers[MIN_STEP_HEADER])
                best_step = select_best_step(versions, min_step)
                pinned_headers = {**headers, MIN_STEP_HEADER: "0"}
                name = format_adapter_name(best_step)
                if downloaded_steps != [best_step]:
                    downloaded_steps.clear()
                    download_adapter(url, pinned_headers, timeout_s, best_step)
                    downloaded_steps.append(best_step)
                return versions.get_reached_step(min_step), name

            download = download_best if selects_best else download_adapter
            name = self._read_version(download, is_pinned=step is not None)
            if add_files is not None:
                add_files(Path(staging, name))
            return move_new_directory(Path(staging, name), parent / name)

    def _request_answer(self, route: str, fields: dict[str, Any], step: int | None) -> Answer:
        for name in ("model", "n", "stream"):
            if name in fields:
                raise ConfigurationError(f"Client does not take the parameter {name!r}")
        fields["model"] = MODEL_NAME if step is None else format_model_name(step)
        try:
            # msgspec would encode NaN as null, which selects the parameter's default.
            text = json.dumps(msgspec.to_builtins(fields), ensure_ascii=False, allow_nan=False)
            body = text.encode()
        except UnicodeEncodeError:
            raise ConfigurationError("the prompt is not valid UTF-8 text") from None
        except (TypeError, ValueError) as error:
            raise ConfigurationError(f"a parameter has no JSON encoding: {error}") from None

        tried_urls: set[str] = set()

        def post_prompt(
            url: str, headers: Mapping[str, str], timeout_s: float
        ) -> tuple[int, Answer]:
            headers = {**headers, "Content-Type": "application/json"}
            if self._site_count > 1 and url not in tried_urls:
                # Wait in a site's queue only once no site has capacity.
                headers["Prefer"] = "wait=0"
            tried_urls.add(url)
            response = self._transport.send_request(url + route, body, headers, timeout_s=timeout_s)
            parsed = decode_json(response.data, AnswerBody)
            (choice,) = parsed.choices
            text = choice.message.content if choice.message else choice.text
            answer = Answer(
                text, parsed.step, parsed.weights_hash, choice.finish_reason, url, parsed.run
            )
            return parsed.step, answer

        return self._read_version(post_prompt, is_pinned=step is not None)

    def _read_version(
        self, read: Callable[[str, Mapping[str, str], float], tuple[int, Result]], is_pinned: bool
    ) -> Result:
        """Call `read`, which returns a step and a result, and store the step before returning."""
        genesis_hash = self.get_genesis_hash()
        store = StepStore(self._state_directory, genesis_hash)

        def read_from_site(url: str) -> Result:
            deadline, remaining_s = time.monotonic() + self._timeout_s, self._timeout_s
            for _ in range(MAX_READ_ATTEMPTS):
                min_step = 0 if is_pinned else store.read_step()
                headers = {GENESIS_HEADER: genesis_hash, MIN_STEP_HEADER: str(min_step)}
                step, result = read(url, headers, remaining_s)
                if step < min_step:
                    raise SiteError(f"the site returned step {step} for min_step {min_step}")
                # Another thread or process may have seen a newer version during the request.
                if store.record_step(step) == step or is_pinned:
                    return result
                if (remaining_s := deadline - time.monotonic()) <= 0:
                    break
            raise SiteError(
                f"step {step} arrived after another of your processes or threads had read step "
                f"{store.read_step()}; pin a version with --step, or step= in Python"
            )

        return self._transport.call_with_failover(read_from_site)


def select_best_step(versions: VersionsBody, min_step: int) -> int:
    if (newest_step := versions.get_reached_step(min_step)) < min_step:
        raise SiteError(
            f"the site's newest version is step {newest_step}, but you have seen step {min_step}, "
            "so its best may be outdated; use another site, or pin a version with --step",
            HTTPStatus.SERVICE_UNAVAILABLE,
        )
    best_step = next((version.step for version in versions.data if version.is_best), None)
    if best_step is None:
        raise SiteError(
            "--best: no stored version has a loss yet; if the sites have too few held-out "
            "notes, run `parallax consortium pin-texts`"
        )
    return best_step
