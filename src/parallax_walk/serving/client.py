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
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, Any, Generic, NamedTuple, Self, TypeVar

import msgspec

from parallax_walk.config.user_state import get_default_state_directory
from parallax_walk.errors import ConfigurationError, ReadRefusedError, StorageError
from parallax_walk.evaluation.local_types import DEFAULT_NOTE_COUNT, LocalEvaluation, LocalRequest
from parallax_walk.protocol.records import Record
from parallax_walk.serving.durable_files import move_new_directory, protect_from_follower
from parallax_walk.serving.step_store import StepStore
from parallax_walk.serving.transport import (
    CONNECT_TIMEOUT_S,
    SILENCE_TIMEOUT_S,
    SiteError,
    SitePoller,
    Transport,
    WithdrawnError,
    copy_body,
    decode_json,
)
from parallax_walk.serving.wire import (
    DEFAULT_TIMEOUT_S,
    DEFAULT_URL,
    GENESIS_HEADER,
    MAX_LEDGER_PAGE_SIZE,
    MIN_STEP_HEADER,
    MODEL_NAME,
    PROVENANCE_FILE_NAME,
    STEP_HEADER,
    LedgerItem,
    VersionsBody,
    format_adapter_name,
    format_model_name,
)
from parallax_walk.status import FleetSite, NodeStatus, RecoveryPlan, SiteStatus, VersionStatus

Result = TypeVar("Result")
AddFiles = Callable[[Path], None]

# The reads from one site, if other readers raise the stored step during each of them.
MAX_READ_ATTEMPTS = 3
# The site that answers may be cut off, so reads also ask the other sites for their withdrawals.
WITHDRAWAL_POLL_INTERVAL_S = 5.0
WITHDRAWAL_POLL_TIMEOUT_S = 1.0
# `fetch_withdrawals` waits this long for each site, once another has answered.
WITHDRAWAL_FETCH_TIMEOUT_S = 10.0


@dataclass(frozen=True)
class Answer:
    text: str
    step: int
    weights_hash: str
    finish_reason: str
    url: str
    run: int = 1


class _Read(NamedTuple, Generic[Result]):
    result: Result
    # The step that the site has reached. It is that of the result, except for the best version.
    reached_step: int
    step: int
    weights_hashes: set[str]


class SiteConnectivity(msgspec.Struct):
    """The fields of a site's status that show whether it learns of new versions."""

    is_caught_up: bool
    member_count: int
    reachable_count: int
    has_fork: bool = False
    has_manifest_conflict: bool = False

    def describe_problem(self) -> str | None:
        if self.has_fork or self.has_manifest_conflict:
            return "the site has stopped for a fork or a manifest conflict"
        if 2 * self.reachable_count <= self.member_count:
            return "the site reaches no majority of the sites"
        return None if self.is_caught_up else "the site has not caught up since its start"


class SiteVersions(NamedTuple):
    versions: VersionsBody
    # Why the list may be outdated, or None.
    problem: str | None


class CardFields(msgspec.Struct):
    weights_hash: str
    values_hash: str | None = None
    is_base_model: bool = False


class ProvenanceBody(msgspec.Struct):
    card: CardFields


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

    The highest step seen is stored under `state_directory` and sent as `min_step`. So is each
    withdrawal that any site reports, and that version is never returned again. `timeout_s` limits
    the wait for one site, and `retry_timeout_s` the retries after temporary refusals.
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
        self._withdrawal_poller = SitePoller(
            self._transport, self._fetch_withdrawals, WITHDRAWAL_POLL_TIMEOUT_S
        )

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
        store, min_step, withdrawals = self.get_step_store(), 0, {}
        self._start_withdrawal_polls()
        # Listing stores no step, so it needs no writable state_directory.
        with suppress(StorageError):
            min_step = store.read_step()
        versions = self.fetch_versions(min_step).data
        self._withdrawal_poller.wait_for_polls()
        with suppress(StorageError):
            withdrawals = store.read_withdrawals()
        return [v for v in versions if withdrawals.keys().isdisjoint((v.step, v.weights_hash))]

    def create_version_poller(self, timeout_s: float) -> SitePoller[SiteVersions]:
        """Return a poller of every site's versions. It stores the withdrawals that they report."""

        def fetch_site_versions(url: str) -> SiteVersions:
            status = self._transport.send_request(f"{url}/admin/status").data
            problem = decode_json(status, SiteConnectivity).describe_problem()
            return SiteVersions(self._request_versions(url, self.get_genesis_hash()), problem)

        return SitePoller(self._transport, fetch_site_versions, timeout_s)

    def prefer_site(self, url: str) -> None:
        """Send the next request to `url` first, which must be one that a poller has returned."""
        self._transport.prefer_site(url)

    def get_step_store(self, genesis_hash: str | None = None) -> StepStore:
        """Without `genesis_hash`, a site must answer once."""
        return StepStore(self._state_directory, genesis_hash or self.get_genesis_hash())

    def fetch_withdrawals(
        self, report_missing: Callable[[str], None] = lambda url: None
    ) -> set[int | str]:
        """Return the withdrawn steps and hashes that any site reports now, or has reported.

        `report_missing` gets the URL of each site that has sent no list.
        """
        fetch = partial(self._request_versions, genesis_hash=self.get_genesis_hash())
        lists = SitePoller(self._transport, fetch, WITHDRAWAL_FETCH_TIMEOUT_S).fetch_results()
        for url in sorted({*self._transport.urls} - lists.keys()):
            report_missing(url)
        withdrawals: set[int | str] = set()
        for versions in lists.values():
            withdrawals.update(versions.withdrawn_steps, versions.withdrawn_hashes)
        with suppress(StorageError):
            withdrawals.update(self.get_step_store().read_withdrawals())
        return withdrawals

    def fetch_versions(self, min_step: int) -> VersionsBody:
        """Ask the first site that has reached `min_step`, or else the least behind."""
        genesis_hash = self.get_genesis_hash()
        outdated_lists = []

        def list_from_site(url: str) -> VersionsBody:
            versions = self._request_versions(url, genesis_hash, partial(self._check_site, url))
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
            body = self._request_versions(url, genesis_hash, partial(self._check_site, url))
            versions = {item.step: item for item in body.data}
            if step not in versions:
                raise SiteError(
                    f"the node stores no version at step {step}; it stores steps {list(versions)}"
                )
            return versions[step]

        return self._transport.call_with_failover(find_at_site)

    def fetch_final_norm(self, run: int) -> list[float] | None:
        """Return the base model's last normalization weights, or None as from release 0.6.0."""
        headers, statuses = {GENESIS_HEADER: self.get_genesis_hash()}, set()

        def fetch_from_site(url: str) -> list[float]:
            try:
                response = self._transport.send_request(
                    f"{url}/v1/runs/{run}/final-norm",
                    headers=headers,
                    check_site=partial(self._check_site, url),
                )
            except SiteError as error:
                statuses.add(error.status)
                raise
            return decode_json(response.data, list[float])

        try:
            return self._transport.call_with_failover(fetch_from_site)
        except (SiteError, ReadRefusedError):
            if HTTPStatus.NOT_FOUND not in statuses:
                raise
            return None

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
            route, timeout_s = f"/v1/models/{MODEL_NAME}", self._timeout_s

            def fetch_model(url: str) -> ModelBody:
                is_last = url == self._transport.urls[-1]
                limit_s = timeout_s if is_last else min(timeout_s, SILENCE_TIMEOUT_S)
                response = self._transport.send_request(url + route, timeout_s=limit_s)
                return decode_json(response.data, ModelBody)

            self._genesis_hash = self._transport.call_with_failover(fetch_model).genesis_hash
        return self._genesis_hash

    def _request_versions(
        self, url: str, genesis_hash: str, check_site: Callable[[], None] | None = None
    ) -> VersionsBody:
        headers = {GENESIS_HEADER: genesis_hash}
        response = self._transport.send_request(
            f"{url}/v1/versions", None, headers, check_site=check_site
        )
        versions = decode_json(response.data, VersionsBody)
        # Every read of a version uses the store too, and reports its failure.
        with suppress(StorageError):
            StepStore(self._state_directory, genesis_hash).record_withdrawals(
                [*versions.withdrawn_steps, *versions.withdrawn_hashes]
            )
        return versions

    def _fetch_withdrawals(self, url: str) -> None:
        self._request_versions(url, self.get_genesis_hash())

    def _explain_withdrawal(self, step: int) -> WithdrawnError:
        """Only the response to a pin has the authority's reason, so ask for one if necessary."""
        store, headers = self.get_step_store(), {GENESIS_HEADER: self.get_genesis_hash()}

        def fetch_reason(url: str) -> None:
            route = f"/v1/models/{format_model_name(step)}"
            try:
                self._transport.send_request(url + route, None, headers)
            except WithdrawnError as error:
                store.record_withdrawals([step], str(error))

        if not store.read_withdrawals().get(step):
            poller = SitePoller(self._transport, fetch_reason, CONNECT_TIMEOUT_S)
            poller.start_polls()
            poller.wait_for_polls()
        default = f"the authority has withdrawn the version at step {step}"
        return WithdrawnError(store.read_withdrawals().get(step) or default)

    def _start_withdrawal_polls(self) -> None:
        if self._site_count > 1:
            self._withdrawal_poller.start_polls(WITHDRAWAL_POLL_INTERVAL_S)

    def _check_site(self, url: str) -> None:
        """An answer can take minutes, so only the polls tell a hung site from a busy one."""
        self._start_withdrawal_polls()
        self._withdrawal_poller.check_site(url)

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
        downloads: list[_Read[Path]] = []
        with tempfile.TemporaryDirectory(dir=parent, prefix=".parallax-export-") as staging:

            def download_adapter(
                url: str, headers: Mapping[str, str], timeout_s: float, step: int | None = step
            ) -> _Read[Path]:
                for earlier_download in Path(staging).iterdir():
                    shutil.rmtree(earlier_download)
                route = f"/v1/versions/{'latest' if step is None else step}/adapter.zip{query}"
                response = self._transport.send_request(
                    url + route, None, headers, False, timeout_s, partial(self._check_site, url)
                )
                with tempfile.TemporaryFile(dir=staging) as archive:
                    copy_body(response, archive, partial(self._check_site, url))
                    try:
                        zipfile.ZipFile(archive).extractall(staging)
                    except zipfile.BadZipFile as error:
                        raise SiteError(f"the download is corrupt: {error}") from None
                served_step = int(response.headers[STEP_HEADER])
                directory = Path(staging, format_adapter_name(served_step))
                return _Read(directory, served_step, served_step, read_weights_hashes(directory))

            def download_best(
                url: str, headers: Mapping[str, str], timeout_s: float
            ) -> _Read[Path]:
                """`min_step` applies to the site's newest step, because the best can be older."""
                check_site = partial(self._check_site, url)
                versions = self._request_versions(url, headers[GENESIS_HEADER], check_site)
                min_step = int(headers[MIN_STEP_HEADER])
                best_step = select_best_step(versions, min_step)
                pinned_headers = {**headers, MIN_STEP_HEADER: "0"}
                if [item.step for item in downloads] != [best_step]:
                    downloads.clear()
                    downloads.append(download_adapter(url, pinned_headers, timeout_s, best_step))
                return downloads[0]._replace(reached_step=versions.get_reached_step(min_step))

            directory = self._read_version(
                download_best if selects_best else download_adapter, step
            )
            if add_files is not None:
                add_files(directory)
            protect_from_follower(parent / directory.name)
            return move_new_directory(directory, parent / directory.name)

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

        def post_prompt(url: str, headers: Mapping[str, str], timeout_s: float) -> _Read[Answer]:
            headers = {**headers, "Content-Type": "application/json"}
            if self._site_count > 1 and url not in tried_urls:
                # Wait in a site's queue only once no site has capacity.
                headers["Prefer"] = "wait=0"
            tried_urls.add(url)
            response = self._transport.send_request(
                url + route, body, headers, True, timeout_s, partial(self._check_site, url)
            )
            parsed = decode_json(response.data, AnswerBody)
            (choice,) = parsed.choices
            text = choice.message.content if choice.message else choice.text
            answer = Answer(
                text, parsed.step, parsed.weights_hash, choice.finish_reason, url, parsed.run
            )
            return _Read(answer, answer.step, answer.step, {answer.weights_hash})

        return self._read_version(post_prompt, step)

    def _read_version(
        self,
        read: Callable[[str, Mapping[str, str], float], _Read[Result]],
        pinned_step: int | None,
    ) -> Result:
        """Return the result of `read` once its step is stored, unless it is old or withdrawn."""
        genesis_hash, store = self.get_genesis_hash(), self.get_step_store()
        is_pinned = pinned_step is not None
        if pinned_step is not None and pinned_step in store.read_withdrawals():
            raise self._explain_withdrawal(pinned_step)
        self._start_withdrawal_polls()

        def read_valid_version(url: str, min_step: int, timeout_s: float) -> _Read[Result]:
            headers = {GENESIS_HEADER: genesis_hash, MIN_STEP_HEADER: str(min_step)}
            try:
                served = read(url, headers, timeout_s)
            except SiteError as error:
                if isinstance(error, WithdrawnError) and pinned_step is not None:
                    store.record_withdrawals([pinned_step], str(error))
                elif error.code == "version_unavailable" and self._site_count > 1:
                    # The cause may be a withdrawal, of which the next site does not know.
                    with suppress(SiteError):
                        self._transport.call_site(self._fetch_withdrawals, url)
                raise
            self._withdrawal_poller.wait_for_polls()
            if store.read_withdrawals().keys() & {served.step, *served.weights_hashes}:
                # The sites may not know that this step has those weights, and go on listing it.
                store.record_withdrawals([served.step])
                if is_pinned:
                    raise self._explain_withdrawal(served.step)
                message = f"the site serves step {served.step}, which the authority has withdrawn"
                raise SiteError(message, HTTPStatus.SERVICE_UNAVAILABLE)
            return served

        def read_from_site(url: str) -> Result:
            deadline, remaining_s = time.monotonic() + self._timeout_s, self._timeout_s
            for _ in range(MAX_READ_ATTEMPTS):
                min_step = 0 if is_pinned else store.read_step()
                result, step, _, _ = read_valid_version(url, min_step, remaining_s)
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


def read_weights_hashes(directory: Path) -> set[str]:
    """Return the hashes in the model card of an export, or none if it has no readable card."""
    try:
        card = decode_json((directory / PROVENANCE_FILE_NAME).read_bytes(), ProvenanceBody).card
    except (OSError, SiteError):
        return set()
    # An import of the base model can be withdrawn, which does not withdraw the base model.
    if card.is_base_model:
        return {card.weights_hash}
    return {card.weights_hash, card.values_hash or card.weights_hash}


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
            "--best: the site does not hold a best version of the current run yet; try again "
            "after the next evaluation, or choose one with --step. If no version ever gets a "
            "loss, the sites have too few held-out notes: run `parallax consortium pin-texts`"
        )
    return best_step
