"""Refusals under overload, and readiness when the inference worker cannot answer."""

import asyncio
import heapq
import math
import random
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from types import SimpleNamespace

import pytest

from parallax_walk.errors import WorkerError
from parallax_walk.inference.types import GenerationChunk
from parallax_walk.serving import admission, readiness
from parallax_walk.serving.admission import AdmissionControl
from parallax_walk.serving.responses import ApiError
from tests.serving.fakes import API_KEYS, wait_until


def try_admission(control, client_id):
    try:
        control.check_capacity(client_id)
    except ApiError:
        return False
    control.add_completion(client_id)
    return True


@pytest.mark.parametrize("client_count", [1, 500])
@pytest.mark.parametrize("token_count", [0, 16])
def test_backlog_follows_the_capacity(monkeypatch, client_count, token_count):
    """A simulated worker finishes one completion at a time, and ten arrive meanwhile."""
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: clock.now))
    control, queue, arrival_count = AdmissionControl(4.0), [], 0
    for completions_per_s in (10, 2, 20):
        for _ in range(60 * completions_per_s):
            for _ in range(10):
                arrival_count += 1
                if try_admission(control, arrival_count % client_count):
                    queue.append(arrival_count % client_count)
            backlog_s = len(queue) / completions_per_s
            for count in range(1, token_count):
                control.record_chunk(GenerationChunk("a", None, 5, count))
            clock.now += 1 / completions_per_s
            control.record_chunk(GenerationChunk("a", "length", 5, token_count))
            control.remove_completion(queue.pop(0))
        assert 3.5 <= backlog_s <= 5


@pytest.mark.parametrize("min_step", [None, 10])
def test_overloaded_node_refuses_one_key_and_answers_another(start_server, monkeypatch, min_step):
    monkeypatch.setattr(admission.AdmissionControl, "record_chunk", lambda *_: None)
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 8)
    server = start_server(keys=API_KEYS)

    def post_completion(key, **fields):
        headers = {"Authorization": f"Bearer {key}", "Prefer": "wait=0"}
        return server.post_completion(headers, min_step=min_step, **fields)

    with ThreadPoolExecutor() as executor:
        executor.submit(post_completion, "analyst-key", prompt="hang", n=8)
        wait_until(lambda: server.inference.running_count == 8)
        refusal, other = post_completion("analyst-key"), post_completion("operator-key")
        server.close()
    assert (refusal.status, refusal.json()["error"]["code"]) == (503, "overloaded")
    assert (refusal.headers["Retry-After"], other.status) == ("1", 200)


@pytest.mark.parametrize("fault", ["failure", "hang"])
def test_readiness_follows_the_inference_worker(start_server, monkeypatch, fault):
    for name in ("RESULT_LIFETIME_S", "TOKEN_LIFETIME_S", "MAX_STALL_S"):
        monkeypatch.setattr(readiness, name, 0.05)
    monkeypatch.setattr(readiness, "READ_TIMEOUT_S", 0.2)
    server = start_server()
    generate, state = server.inference.generate, SimpleNamespace(is_broken=False)

    async def generate_with_fault(weights, request):
        if state.is_broken and fault == "failure":
            raise WorkerError("cannot load model from /secret/path")
        while state.is_broken:
            await asyncio.sleep(0.01)
        async for chunk in generate(weights, request):
            yield chunk

    def has_status(expected_status):
        response = server.send_request("GET", "/readyz")
        assert b"/secret" not in response.data
        return response.status == expected_status

    server.inference.generate = generate_with_fault
    for state.is_broken, expected_status in ((False, 200), (True, 503), (False, 200)):
        wait_until(lambda expected_status=expected_status: has_status(expected_status))


@pytest.mark.parametrize("busy_count", [4, 31])
def test_key_without_a_completion_is_admitted_beside_busy_keys(monkeypatch, busy_count):
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4)
    control = AdmissionControl(4.0)
    for client_id in range(busy_count):
        control.add_completion(client_id)
    assert [try_admission(control, client_id) for client_id in (0, 99, 99)] == [False, True, False]


def test_back_to_back_requests_do_not_exclude_hundreds_of_other_keys(monkeypatch):
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4)
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: now))
    now, control, served = 0.0, AdmissionControl(4.0), set()
    queue = [client_id for client_id in range(200) if try_admission(control, client_id)]
    while len(served) < 150 and now < 200:
        now += 1
        served.add(finished := queue.pop(0))
        control.remove_completion(finished)
        contenders = [finished, *sorted(set(range(200)) - served - set(queue))]
        queue += [client_id for client_id in contenders if try_admission(control, client_id)]
    assert (len(served), len(queue)) == (150, 4)


def simulate_retries(monkeypatch, retry_intervals_s, completions_per_s, duration_s):
    """Return each key's admission times and the settled backlog. An answered key asks at once."""
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4 * completions_per_s)
    monkeypatch.setattr(admission, "time", SimpleNamespace(monotonic=lambda: now))
    now, control, queue, max_backlog = 0.0, AdmissionControl(4.0), [], 0
    admission_times, generator = [[] for _ in retry_intervals_s], random.Random(0)
    arrivals = sorted((generator.random(), index) for index in range(len(retry_intervals_s)))
    for tick in range(1, int(duration_s * completions_per_s)):
        while arrivals and arrivals[0][0] < tick / completions_per_s:
            now, client_id = heapq.heappop(arrivals)
            if try_admission(control, client_id):
                queue.append(client_id)
                admission_times[client_id].append(now)
            else:
                heapq.heappush(arrivals, (now + retry_intervals_s[client_id], client_id))
        now = tick / completions_per_s
        if now > duration_s / 2:
            max_backlog = max(max_backlog, len(queue))
        if queue:
            control.record_chunk(GenerationChunk("a", "length", 5, 1))
            control.remove_completion(finished := queue.pop(0))
            heapq.heappush(arrivals, (now, finished))
    return admission_times, max_backlog


@pytest.mark.parametrize(("key_count", "completions_per_s"), [(33, 1), (50, 3), (50, 8), (500, 10)])
@pytest.mark.parametrize("fast_interval_s", [1.0, 0.1])
def test_over_32_retrying_keys_get_equal_shares(
    monkeypatch, key_count, completions_per_s, fast_interval_s
):
    round_s = key_count / completions_per_s
    intervals_s = [fast_interval_s] * 16 + [1.0] * (key_count - 16)
    times_by_key, max_backlog = simulate_retries(
        monkeypatch, intervals_s, completions_per_s, 10 * round_s
    )
    assert sum(map(len, times_by_key)) >= 10 * key_count - 1
    assert max_backlog <= max(admission.MAX_GUARANTEED_CLIENTS, 4 * completions_per_s + 1)
    for times in times_by_key:
        # A key waits for one round, and its own answer takes at most another.
        assert max(end - start for start, end in pairwise([0, *times, 10 * round_s])) <= 2 * round_s


def test_keys_that_stop_retrying_leave_no_capacity_unused(monkeypatch):
    times_by_key, _ = simulate_retries(monkeypatch, [1.0] * 40 + [math.inf] * 200, 3, 100)
    assert sum(map(len, times_by_key)) >= 299
    assert min(map(len, times_by_key[:40])) >= 5


def test_reserve_leaves_four_completions_to_the_only_active_key(monkeypatch):
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4)
    control = AdmissionControl(4.0)
    for client_id in [item for item in range(40) if try_admission(control, item)]:
        control.remove_completion(client_id)
    assert [try_admission(control, 0) for _ in range(5)] == [True] * 4 + [False]
