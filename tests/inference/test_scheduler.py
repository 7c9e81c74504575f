"""The scheduler's order of steps, with a step's duration proportional to its rows."""

import asyncio
from types import SimpleNamespace

import pytest

from parallax_walk.inference import cache_allocator, generation
from parallax_walk.inference import scheduler as scheduler_module
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.scheduler import MAX_CACHE_TOKENS, Scheduler
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.node.evaluator import WorkerEvaluator
from parallax_walk.training.replay import load_model
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.workers.worker_setup import MODEL


@pytest.fixture
def scheduler(monkeypatch):
    monkeypatch.setattr(scheduler_module, "_MAX_BATCHING_DELAY_S", 0)
    return Scheduler(load_model(MODEL), 64)


def add_completions(scheduler, client_id, count, prompt_length, max_tokens):
    request = GenerationRequest([65] * prompt_length, None, max_tokens, 0, client_id=client_id)
    completions = [Completion(client_id, b"", request, load_model(MODEL)) for _ in range(count)]
    for completion in completions:
        scheduler.add_completion(completion)
    return completions


def run_step(scheduler):
    batch = scheduler.select_batch()
    batch.decode_step()
    scheduler.charge_step(batch, 0.01 * len(batch.completions))
    return batch


@pytest.mark.parametrize(("prompt_length", "max_tokens"), [(4, 2000), (1500, 16), (30, 256)])
def test_short_query_does_not_wait_for_large_requests(scheduler, prompt_length, max_tokens):
    for client_id in (1, 2):
        add_completions(scheduler, client_id, 256, prompt_length, max_tokens)
    batches = {run_step(scheduler) for _ in range(20)}
    assert sum(len(item.completions) * item.max_width for item in batches) < MAX_CACHE_TOKENS
    (query,) = add_completions(scheduler, 3, 1, 8, 4)
    assert [run_step(scheduler).completions for _ in range(4)] == [[query]] * 4
    assert query.is_finished


def test_clients_get_equal_time_whatever_their_requests(scheduler):
    add_completions(scheduler, 1, 64, 4, 200)
    add_completions(scheduler, 2, 8, 4, 200)
    row_counts = {1: 0, 2: 0}
    for _ in range(45):
        completions = run_step(scheduler).completions
        row_counts[completions[0].request.client_id] += len(completions)
    assert abs(row_counts[1] - row_counts[2]) <= 64


def test_short_queries_of_many_clients_share_a_batch(scheduler):
    add_completions(scheduler, 0, 1, 8, 16)
    add_completions(scheduler, 99, 32, 8, 16)
    for client_id in range(1, 50):
        add_completions(scheduler, client_id, 1, 8, 16)
    assert [item.request_id for item in run_step(scheduler).completions] == list(range(50))


def test_cancelled_completions_are_dropped(scheduler):
    add_completions(scheduler, 1, 100, 8, 100)
    run_step(scheduler)
    scheduler.cancel_completion(1)
    assert scheduler.select_batch() is None
    assert not scheduler.has_completions


def test_staggered_queries_share_batches_on_an_overloaded_worker(scheduler, monkeypatch):
    step_s, now, batch_counts, queries = 0.05, 0.0, [], []
    monkeypatch.setattr(scheduler_module, "time", SimpleNamespace(monotonic=lambda: now))
    for step in range(200):
        now = step * step_s
        if step % 5 == 0:
            queries += add_completions(scheduler, step, 1, 8, 16)
            queries[-1].arrival_time = now
        batch = scheduler.select_batch()
        batch.decode_step()
        scheduler.charge_step(batch, step_s)
        batch_counts.append(len(scheduler._batches))
    assert max(batch_counts) <= 5
    assert all(query.is_finished for query in queries[:20])


@pytest.mark.parametrize(("prompt_length", "max_step_count"), [(8, 4), (1500, 400)])
def test_full_cache_does_not_exclude_another_client(scheduler, prompt_length, max_step_count):
    for client_id in range(6):
        add_completions(scheduler, client_id, 8, 4, 2044)
        run_step(scheduler)
    for _ in range(100):
        run_step(scheduler)
    (query,) = add_completions(scheduler, 99, 1, prompt_length, 4)
    for _ in range(max_step_count):
        run_step(scheduler)
        cache_tokens = sum(len(item.completions) * item.max_width for item in scheduler._batches)
        assert cache_tokens <= MAX_CACHE_TOKENS
        if query.is_finished:
            break
    assert query.is_finished
    for client_id in range(6):
        scheduler.cancel_completion(client_id)
    assert scheduler.select_batch() is None
    assert not scheduler.has_completions


def test_clients_that_exceed_the_cache_all_keep_generating(scheduler):
    for client_id in range(20):
        add_completions(scheduler, client_id, 5, 4, 2044)
    for _ in range(2):
        served = set()
        for _ in range(300):
            batch = scheduler.select_batch()
            served.update(request_id for request_id, _ in batch.decode_step())
            scheduler.charge_step(batch, 0.1)
        assert served == set(range(20))


@pytest.mark.parametrize("seed", [None, 1])
def test_released_cache_does_not_change_the_answer(scheduler, seed):
    model, temperature = load_model(MODEL), 0 if seed is None else 1
    requests = [
        GenerationRequest(
            prompt, None, 12, temperature, seed=seed, top_logprob_count=1, echoes_prompt=True
        )
        for prompt in ("chest pain " * 100, "fever")
    ]
    actual = [[], []]
    for index, request in enumerate(requests):
        scheduler.add_completion(Completion(index, b"", request, model))
    while batch := scheduler.select_batch():
        for index, chunk in batch.decode_step():
            actual[index].append(chunk)
            if chunk.completion_token_count in (1, 6):
                batch.release_cache()
    expected = generate_chunks(model, requests)
    assert list(map(join_text, actual)) == list(map(join_text, expected))
    actual_logprobs, expected_logprobs = (
        [entry.logprob for chunks in answers for chunk in chunks for entry in chunk.logprobs]
        for answers in (actual, expected)
    )
    assert actual_logprobs == pytest.approx(expected_logprobs, abs=1e-4 if seed is None else 0)


@pytest.mark.parametrize("seed", [None, 1])
def test_seeded_choices_do_not_hold_up_a_short_query_of_their_client(scheduler, seed):
    def add_completion(max_tokens, seed):
        request = GenerationRequest([65], None, max_tokens, 0.01, seed=seed)
        scheduler.add_completion(completion := Completion(0, b"", request, load_model(MODEL)))
        # The delay for batching has passed.
        completion.arrival_time -= 60
        return completion

    for index in range(8):
        add_completion(200, index)
    for _ in range(10):
        run_step(scheduler)
    query = add_completion(1, seed)
    assert run_step(scheduler).completions == [query]


def test_batches_that_read_their_prompts_do_not_exclude_another_client(scheduler, monkeypatch):
    monkeypatch.setattr(cache_allocator, "GENERAL_TOKENS", 6200)
    limits = scheduler._limits._replace(step_token_count=64)
    monkeypatch.setattr(generation, "probe_batching_limits", lambda _: limits)

    def run_slow_step():
        batch = scheduler.select_batch()
        batch.decode_step()
        scheduler.charge_step(batch, 0.3)

    for client_id in range(3):
        add_completions(scheduler, client_id, 1, 2000, 40)
    for _ in range(6):
        run_slow_step()
    (query,) = add_completions(scheduler, 99, 1, 600, 1)
    # The query needs 10 steps, and is one of four clients.
    for _ in range(40):
        run_slow_step()
    assert query.is_finished


@pytest.mark.parametrize("seed", [None, 1])
def test_cache_released_within_the_prompt_scores_each_token_once(scheduler, monkeypatch, seed):
    limits = scheduler._limits._replace(step_token_count=64)
    monkeypatch.setattr(generation, "probe_batching_limits", lambda _: limits)
    model, prompt = load_model(MODEL), "chest pain " * 100
    request = GenerationRequest(
        prompt, None, 3, seed or 0, seed=seed, top_logprob_count=1, echoes_prompt=True
    )

    def generate_answer(releases_cache):
        batch = generation.GenerationBatch(model, [Completion(0, b"", request, model)])
        chunks = batch.decode_step() + batch.decode_step()
        assert not chunks
        if releases_cache:
            batch.release_cache()
        while not batch.is_finished:
            chunks += batch.decode_step()
        return chunks

    assert generate_answer(True) == generate_answer(False)


def test_samples_of_the_publication_check_share_a_batch(scheduler):
    async def generate(_, request):
        scheduler.add_completion(Completion(0, b"", request, load_model(MODEL)))
        yield SimpleNamespace(text="")

    evaluator = SimpleNamespace(_client=SimpleNamespace(generate=generate), _prompt="")
    samples = asyncio.run(WorkerEvaluator._draw_samples(evaluator, None))
    assert len(run_step(scheduler).completions) == len(samples) > 1
