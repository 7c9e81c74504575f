"""Sends the client's HTTP requests, and fails over between sites."""

import itertools
import math
import os
import shutil
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from pathlib import Path
from typing import IO, Generic, NamedTuple, TypeVar

import msgspec
import urllib3

from parallax_walk.errors import ConfigurationError, ParallaxError, ReadRefusedError
from parallax_walk.threads import THREAD_LIMIT_MESSAGE, start_call

Result = TypeVar("Result")

CONNECT_TIMEOUT_S = 3.0
MAX_POOL_SIZE = 256
RETRY_INTERVAL_S = 1.0
RETRYABLE_STATUSES = (408, 429, 503)
# A request leaves a site that has answered no poll for this long, if another site answers.
SILENCE_TIMEOUT_S = 15.0
SILENCE_CHECK_INTERVAL_S = 1.0


class SiteError(ParallaxError):
    """One site failed a request. `status` is None if no valid HTTP response arrived."""

    def __init__(
        self,
        message: str,
        status: int | None = None,
        param: str | None = None,
        code: str | int | None = None,
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        # Each site sets its own `api.max_request_bytes` and `api.max_completion_tokens`.
        self.exceeds_site_limit = status == 413 or (status, param) == (400, "max_tokens")


class WithdrawnError(SiteError):
    """The authority has withdrawn the pinned version, so no other site is asked for it."""

    def __init__(self, message: str) -> None:
        super().__init__(message, 410)


class ErrorFields(msgspec.Struct):
    message: str
    param: str | None = None
    code: str | int | None = None


class ErrorBody(msgspec.Struct):
    error: ErrorFields


def normalize_url(url: str) -> str:
    """Accept HOST:PORT, and the base URL of an OpenAI client, which ends in /v1."""
    full_url = url if "://" in url else f"http://{url}"
    try:
        parts = urllib3.util.parse_url(full_url)
    except urllib3.exceptions.LocationParseError:
        parts = urllib3.util.Url()
    if parts.scheme not in ("http", "https") or not parts.host:
        raise ConfigurationError(f"invalid URL {url!r}; expected http://HOST:PORT or https://...")
    return full_url.rstrip("/").removesuffix("/v1")


def decode_json(data: bytes, body_type: type[Result]) -> Result:
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise SiteError(f"the response is not from a Parallax Walk node: {error}") from None


class _DeadlineError(urllib3.exceptions.TimeoutError):
    pass


def _start_call(function: Callable[[], Result]) -> Future[Result]:
    try:
        return start_call(function)
    except RuntimeError as error:
        raise ParallaxError(f"the client's process {THREAD_LIMIT_MESSAGE} ({error})") from None


def _call_with_timeout(
    function: Callable[[], Result], timeout_s: float, check_site: Callable[[], None] | None
) -> Result:
    """A socket's timeout restarts with every received segment, so it is no deadline."""
    deadline, future = time.monotonic() + timeout_s, None
    while (remaining_s := deadline - time.monotonic()) > 0:
        if check_site is not None:
            check_site()
            remaining_s = min(remaining_s, SILENCE_CHECK_INTERVAL_S)
        future = future or _start_call(function)
        if wait([future], remaining_s).done:
            return future.result()
    raise _DeadlineError


def copy_body(
    response: urllib3.BaseHTTPResponse, file: IO[bytes], check_site: Callable[[], None]
) -> None:
    """Copy and close a `response` that is not preloaded. `check_site` ends the wait by raising."""

    def copy_and_close() -> None:
        with response:
            shutil.copyfileobj(response, file)

    # The socket's timeout limits each period without progress.
    _call_with_timeout(copy_and_close, math.inf, check_site)


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        api_key: str | None,
        ca_file: str | Path | None,
        timeout_s: float,
        retry_timeout_s: float,
    ) -> None:
        if not urls:
            raise ConfigurationError("urls is empty; name at least one site")
        api_key = (api_key or "").strip()
        if not (api_key.isascii() and api_key.isprintable()):
            raise ConfigurationError("the API key holds characters other than printable ASCII")
        self.urls = [normalize_url(url) for url in urls]
        self._preferred_index = 0
        self._timeout_s = timeout_s
        self._retry_timeout_s = retry_timeout_s
        self._headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        self._create_pool = partial(
            urllib3.PoolManager,
            num_pools=len(urls),
            maxsize=MAX_POOL_SIZE,
            retries=False,
            ca_certs=ca_file and str(ca_file),
        )
        self._pool, self._process_id = self._create_pool(), os.getpid()

    def close(self) -> None:
        self._get_pool().clear()

    def _get_pool(self) -> urllib3.PoolManager:
        """Processes that shared a connection after a fork would read each other's responses."""
        if self._process_id != os.getpid():
            self._pool, self._process_id = self._create_pool(), os.getpid()
        return self._pool

    def send_request(
        self,
        url: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        preload_content: bool = True,
        timeout_s: float | None = None,
        check_site: Callable[[], None] | None = None,
    ) -> urllib3.BaseHTTPResponse:
        """POST `body`, or GET if it is None. Raise SiteError unless the status is 200.

        The timeout limits the whole request. For a POST without `timeout_s`, and for content that
        is not preloaded, it limits each period without progress. `check_site` is called before and
        during the wait for the response, and ends it by raising.
        """
        send = partial(
            self._get_pool().request,
            "GET" if body is None else "POST",
            url,
            body=body,
            headers={**self._headers, **(headers or {})},
            preload_content=preload_content,
            timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_S, read=timeout_s or self._timeout_s),
        )
        is_upload = body is not None and timeout_s is None
        timeout_s = timeout_s or self._timeout_s
        response = send() if is_upload else _call_with_timeout(send, timeout_s, check_site)
        if response.status == 200:
            return response
        try:
            fields = decode_json(response.data, ErrorBody).error
        except SiteError:
            fields = ErrorFields(f"HTTP status {response.status}")
        if fields.code == "version_withdrawn":
            raise WithdrawnError(fields.message)
        raise SiteError(fields.message, response.status, fields.param, fields.code)

    def prefer_site(self, url: str) -> None:
        self._preferred_index = self.urls.index(url)

    def call_with_failover(self, attempt: Callable[[str], Result]) -> Result:
        """Call `attempt` with each site's URL, starting at the last site that succeeded.

        While any site reports a temporary refusal, the sites are tried again until
        `retry_timeout_s` has passed.
        """
        deadline = time.monotonic() + self._retry_timeout_s
        for round_index in itertools.count():
            failures: dict[str, SiteError] = {}
            first_index = self._preferred_index
            for offset in range(len(self.urls)):
                url = self.urls[(first_index + offset) % len(self.urls)]
                try:
                    result = self.call_site(attempt, url)
                except WithdrawnError:
                    raise
                except SiteError as error:
                    if error.status == 400 and not error.exceeds_site_limit:
                        # The request itself is at fault, so every site would refuse it.
                        raise ConfigurationError(str(error)) from None
                    failures[url] = error
                else:
                    self.prefer_site(url)
                    return result
            failure = combine_failures(failures)
            is_late = time.monotonic() + RETRY_INTERVAL_S > deadline
            if round_index == 0 and len(self.urls) > 1 and self._retry_timeout_s:
                # Only the second round waits in a site's queue, however long the first has taken.
                is_late &= all(error.code != "overloaded" for error in failures.values())
            if is_late or not isinstance(failure, ReadRefusedError):
                break
            time.sleep(RETRY_INTERVAL_S)
        raise failure

    def call_site(self, attempt: Callable[[str], Result], url: str) -> Result:
        """Call `attempt` with `url`, and raise a failed connection as SiteError."""
        try:
            return attempt(url)
        except urllib3.exceptions.HTTPError as error:
            raise SiteError(self._describe_failure(error)) from None

    def _describe_failure(self, error: urllib3.exceptions.HTTPError) -> str:
        cause = error.__cause__ or error
        match error:
            case urllib3.exceptions.ReadTimeoutError() | _DeadlineError():
                return (
                    f"no response within the timeout of {self._timeout_s:g} s; "
                    "the site may be overloaded, or still loading the model"
                )
            case urllib3.exceptions.SSLError():
                return f"TLS failed: {cause}; check the URL's scheme and host, and the CA file"
            case urllib3.exceptions.ProtocolError():
                return (
                    "no response: the connection was closed; if this repeats, check that the URL "
                    "has the port of api.listen_address, and https if the API uses TLS"
                )
        return f"no response: {cause}"


def combine_failures(failures: Mapping[str, BaseException]) -> ParallaxError:
    """Return the error of a request that every site has failed. `failures` is by URL."""
    summary = "; ".join(f"{url}: {error}" for url, error in failures.items())
    errors = [e if isinstance(e, SiteError) else SiteError(str(e)) for e in failures.values()]
    if any(error.status in RETRYABLE_STATUSES for error in errors):
        return ReadRefusedError(summary)
    # A site that is down may accept later what the others have refused.
    for error in errors:
        if error.status is None or error.status >= 500:
            return SiteError(summary, error.status)
    # A site that has refused the key or lacks the version may have a higher limit.
    if other_errors := [error for error in errors if not error.exceeds_site_limit]:
        return SiteError(summary, other_errors[-1].status)
    return ConfigurationError(summary)


class _Poll(NamedTuple):
    future: Future
    start_time: float
    # The site's poll before this one, which has finished.
    previous: Future | None
    # The start of the first of the consecutive polls that the site has not responded to.
    silence_start_time: float

    @property
    def has_response(self) -> bool:
        """Whether the last finished poll has one, which may be a refusal."""
        future = self.future if self.future.done() else self.previous
        if future is None:
            return False
        error = future.exception()
        return error is None or (isinstance(error, SiteError) and error.status is not None)


class SitePoller(Generic[Result]):
    """Calls `fetch` for all sites at once, with at most one call in progress for each site.

    A site that does not answer delays one poll by `timeout_s`, and is then no longer waited for.
    """

    def __init__(
        self, transport: Transport, fetch: Callable[[str], Result], timeout_s: float
    ) -> None:
        self._transport = transport
        self._fetch = fetch
        self._timeout_s = timeout_s
        self._reset_polls()

    def _reset_polls(self) -> None:
        self._polls: dict[str, _Poll] = {}
        self._lock, self._process_id = threading.Lock(), os.getpid()

    def start_polls(self, interval_s: float = 0.0) -> None:
        """Poll the sites whose last poll has finished, and started `interval_s` ago or earlier."""
        if self._process_id != os.getpid():
            # A forked process has none of the threads.
            self._reset_polls()
        with self._lock:
            for url in self._transport.urls:
                last, now = self._polls.get(url), time.monotonic()
                if last is None or (last.future.done() and now >= last.start_time + interval_s):
                    call = partial(self._transport.call_site, self._fetch, url)
                    since = now if last is None or last.has_response else last.silence_start_time
                    self._polls[url] = _Poll(_start_call(call), now, last and last.future, since)

    def check_site(self, url: str) -> None:
        """Raise SiteError if `url` has stopped responding to polls, and another site has not."""
        polls, now = dict(self._polls), time.monotonic()

        def is_silent(poll: _Poll) -> bool:
            is_overdue = (
                now - poll.start_time >= SILENCE_CHECK_INTERVAL_S and not poll.future.done()
            )
            return is_overdue and now - poll.silence_start_time >= SILENCE_TIMEOUT_S

        has_alternative = any(item.has_response and not is_silent(item) for item in polls.values())
        if url in polls and is_silent(polls[url]) and has_alternative:
            raise SiteError(f"no response to any request for {SILENCE_TIMEOUT_S:g} s")

    def wait_for_polls(self) -> None:
        for poll in list(self._polls.values()):
            if poll.previous is None or poll.previous.exception() is None:
                wait([poll.future], max(0, poll.start_time + self._timeout_s - time.monotonic()))

    def fetch_results(self) -> dict[str, Result]:
        """Poll, and return each site's last result by URL. Raise if all sites have failed.

        The results of this poll come before the earlier ones of sites that are slow.
        """
        self.start_polls()
        self.wait_for_polls()
        while True:
            pending = {url: poll for url, poll in self._polls.items() if not poll.future.done()}
            finished = {url: poll.future for url, poll in self._polls.items() if url not in pending}
            finished |= {url: poll.previous for url, poll in pending.items() if poll.previous}
            failures = {url: error for url, item in finished.items() if (error := item.exception())}
            if len(failures) < len(finished):
                return {url: item.result() for url, item in finished.items() if url not in failures}
            if not pending:
                raise combine_failures(failures)
            wait([poll.future for poll in pending.values()], return_when=FIRST_COMPLETED)
