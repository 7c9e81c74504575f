import asyncio
import contextlib
import gc
import weakref

import numpy as np
import pytest
import torch

from parallax_walk.adapter.weights import Weights
from parallax_walk.errors import ConfigurationError, WorkerError
from parallax_walk.inference.completion import Completion
from parallax_walk.inference.types import EVALUATION_CLIENT_ID, GenerationRequest
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.training.replay import load_model
from parallax_walk.workers import inference_client
from parallax_walk.workers.inference_client import InferenceClient, StoredWeights
from tests.workers.worker_setup import MODEL

VERSIONS = [
    Weights(np.random.default_rng(seed).integers(-9, 10, MODEL.parameter_count), 0.02)
    for seed in range(3)
]


def run_with_client(fork_server, function):
    async def run():
        await fork_server.wait_for_worker_count(0)
        client = InferenceClient(fork_server.create_config(), MODEL)
        try:
            return await function(client)
        finally:
            await client.close()

    return asyncio.run(run())


async def generate_text(client, weights, **options):
    chunks = [chunk async for chunk in client.generate(weights, GenerationRequest(**options))]
    assert [chunk.finish_reason is not None for chunk in chunks].index(True) == len(chunks) - 1
    return "".join(chunk.text for chunk in chunks)


def generate_with_transformers(weights, prompt, max_tokens):
    model = load_model(MODEL)
    model.load_values(weights.values, weights.grid_step)
    tokens = model.tokenizer.start_tokens + model.tokenizer.encode_text(prompt)
    output = model.module.generate(
        torch.tensor([tokens]),
        max_new_tokens=max_tokens,
        do_sample=False,
        eos_token_id=sorted(model.tokenizer.stop_tokens),
    )
    return model.tokenizer.decode_tokens(output[0, len(tokens) :].tolist())


def test_concurrent_answers_each_match_their_own_version(fork_server):
    cases = [(VERSIONS[i % 3], "chest pain "[: i % 11] * 2, 3 + i % 7) for i in range(24)]

    async def generate_later(client, index, weights, prompt, max_tokens):
        await asyncio.sleep(0.01 * (index // 9))
        return await generate_text(
            client, weights, prompt=prompt, max_tokens=max_tokens, temperature=0
        )

    answers = run_with_client(
        fork_server,
        lambda client: asyncio.gather(
            *(generate_later(client, index, *case) for index, case in enumerate(cases))
        ),
    )
    assert answers == [generate_with_transformers(*case) for case in cases]
    assert len(set(answers)) > 12


def test_sampling_follows_the_seed_and_top_p(fork_server):
    async def run(client):
        options = [{"seed": 1}, {"seed": 1}, {"seed": 2}, {"top_p": 0}, {"temperature": 0}]
        return await asyncio.gather(
            *(generate_text(client, VERSIONS[0], prompt="Dx", **option) for option in options)
        )

    first, repeated, other, narrowest, greedy = run_with_client(fork_server, run)
    assert first == repeated != other
    assert narrowest == greedy


def test_invalid_requests_fail_alone(fork_server):
    async def run(client):
        for options, message in [
            ({"prompt": "x" * 5000}, "5001 tokens"),
            ({"prompt": "x" * 10**6}, "1000000 characters"),
            ({"prompt": "x", "seed": 2**64}, "64 bits"),
            ({"prompt": "\ud800"}, "Unicode"),
            ({"prompt": [1, 258]}, "between 0 and 257"),
            ({}, "either a prompt or messages"),
            ({"prompt": "x", "max_tokens": -1}, "max_tokens"),
            ({"prompt": "x", "temperature": float("nan")}, "temperature"),
        ]:
            with pytest.raises(ConfigurationError, match=message):
                await generate_text(client, VERSIONS[0], **options)
        messages = [ChatMessage("user", "Dx")]
        return await generate_text(client, VERSIONS[0], messages=messages, temperature=0)

    assert run_with_client(fork_server, run) == generate_with_transformers(VERSIONS[0], "Dx", 16)


def test_client_recovers_from_cancellation_worker_death_and_release(fork_server, monkeypatch):
    expected = generate_with_transformers(VERSIONS[1], "Dx", 16)

    async def run(client):
        async def check_answer():
            assert await generate_text(client, VERSIONS[1], prompt="Dx", temperature=0) == expected

        request = GenerationRequest(prompt="Rx", max_tokens=2000, temperature=0)
        async with contextlib.aclosing(client.generate(VERSIONS[0], request)) as chunks:
            await anext(chunks)
        await check_answer()
        (worker,) = fork_server.list_workers()
        assert worker.nice() > 0
        worker.suspend()
        task = asyncio.create_task(generate_text(client, VERSIONS[2], prompt="Rx"))
        await asyncio.sleep(0.05)
        worker.kill()
        with pytest.raises(WorkerError):
            await task
        monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 0.05)
        await check_answer()
        await fork_server.wait_for_worker_count(0)
        await check_answer()

    monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 600)
    run_with_client(fork_server, run)


@pytest.mark.parametrize(
    ("generated", "stop", "expected", "reason"),
    [
        ("38 °C, 発熱", (), "38 °C, 発熱", "length"),
        ("a END b", ("END", ""), "a ", "stop"),
        ("a EN ENEND", ("END",), "a EN EN", "stop"),
        ("a EN", ("END",), "a EN", "length"),
    ],
)
def test_stream_holds_back_partial_characters_and_stop_strings(generated, stop, expected, reason):
    tokenizer = ByteTokenizer()
    tokens = tokenizer.encode_text(generated)
    request = GenerationRequest(prompt="発熱", max_tokens=len(tokens), stop=stop)
    completion = Completion(1, b"", request, load_model(MODEL))
    chunks = [completion.append_token(token) for token in tokens if not completion.is_finished]
    assert "".join(chunk.text for chunk in chunks) == expected
    assert chunks[-1].finish_reason == reason


def test_released_worker_frees_its_shared_memory_without_garbage_collection(
    fork_server, monkeypatch
):
    buffers = []

    async def generate_and_release(client):
        await generate_text(client, VERSIONS[0], prompt="chest pain", max_tokens=2)
        buffers.append(weakref.ref(client._sessions["inference"].connection.buffer))
        await fork_server.wait_for_worker_count(0)
        async with asyncio.timeout(30):
            while buffers[0]() is not None:
                await asyncio.sleep(0.01)

    monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 0.05)
    gc.disable()
    try:
        run_with_client(fork_server, generate_and_release)
    finally:
        gc.enable()
    assert buffers[0]() is None


def test_replies_are_read_only_in_time_slices(fork_server):
    async def generate_without_slices(client):
        has_slice = asyncio.Event()
        client.wait_for_slice = has_slice.wait
        has_slice.set()
        expected = await generate_text(client, VERSIONS[0], prompt="Dx", temperature=0)
        has_slice.clear()
        task = asyncio.create_task(generate_text(client, VERSIONS[0], prompt="Dx", temperature=0))
        await asyncio.wait([task], timeout=1)
        assert not task.done()
        has_slice.set()
        assert await task == expected

    run_with_client(fork_server, generate_without_slices)


def test_stored_weights_are_loaded_only_if_the_worker_lacks_them(fork_server):
    loaded_indices = []

    async def generate_from_store(client, index):
        async def load_weights():
            # The worker starts while the weights load.
            await fork_server.wait_for_worker_count(1)
            loaded_indices.append(index)
            return VERSIONS[index]

        weights = StoredWeights(VERSIONS[index].weights_hash, load_weights)
        return await generate_text(client, weights, prompt="Dx", temperature=0)

    async def run(client):
        return [await generate_from_store(client, index) for index in (0, 0, 1, 1, 0)]

    expected = [generate_with_transformers(weights, "Dx", 16) for weights in VERSIONS]
    assert run_with_client(fork_server, run) == [expected[index] for index in (0, 0, 1, 1, 0)]
    assert loaded_indices == [0, 1, 0]


def test_forked_evaluation_neither_delays_nor_outranks_reads(fork_server, monkeypatch):
    async def run(client):
        options = {"prompt": "Dx", "temperature": 0}
        sample = await generate_text(client, VERSIONS[0], client_id=EVALUATION_CLIENT_ID, **options)
        (evaluator,) = fork_server.list_workers()
        evaluator.suspend()
        async with asyncio.timeout(60):
            assert await generate_text(client, VERSIONS[0], **options) == sample
        (worker,) = set(fork_server.list_workers()) - {evaluator}
        assert evaluator.nice() > worker.nice() or worker.nice() == 19

    monkeypatch.setattr(inference_client, "IDLE_TIMEOUT_S", 600)
    run_with_client(fork_server, run)
