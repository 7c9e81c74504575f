"""The OpenAI-compatible endpoints, through the official client."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from msgspec.structs import replace

from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.chat import ChatMessage
from tests.serving.fakes import FakeBackend, create_weights, wait_until

# The client marks /v1/completions as deprecated.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

MESSAGES = [{"role": "user", "content": "hello"}]


def create_openai_client(server):
    return openai.OpenAI(base_url=f"{server.url}/v1", api_key="unused", max_retries=0)


def test_completion_names_its_version(start_server):
    server = start_server()
    answer = create_openai_client(server).completions.create(
        model="parallax", prompt="fièvre 発熱", max_tokens=7, temperature=0.5, stop="\n", seed=3
    )
    assert answer.choices[0].text == "10:fièvre 発熱"
    assert (answer.model, answer.step) == ("parallax@10", 10)
    assert answer.weights_hash == create_weights(10).weights_hash.hex()
    assert (answer.usage.prompt_tokens, answer.usage.total_tokens) == (5, 7)
    expected = GenerationRequest("fièvre 発熱", None, 7, 0.5, 1.0, ("\n",), 3)
    assert [replace(item, client_id=0) for item in server.inference.requests] == [expected]


@pytest.mark.parametrize("is_stream", [False, True])
def test_server_timing_shows_the_wait_for_a_quorum(start_server, is_stream):
    server = start_server()
    server.backend.quorum_replied.clear()
    with ThreadPoolExecutor() as executor:
        response = executor.submit(server.post_completion, stream=is_stream)
        wait_until(lambda: server.inference.requests)
        time.sleep(0.1)
        server.backend.quorum_replied.set()
    phases = re.findall(r"(\w+);dur=(\d+)", response.result().headers["Server-Timing"])
    names, durations_ms = [name for name, _ in phases], [int(value) for _, value in phases]
    assert names == ["weights", "first_token", "version", "total"]
    assert durations_ms == sorted(durations_ms)
    assert durations_ms[2] >= 100


def test_chat_converts_roles_and_content_parts(start_server):
    server = start_server()
    messages = [
        {"role": "developer", "content": "rules"},
        {"role": "user", "content": [{"type": "text", "text": "hello"}]},
    ]
    answer = create_openai_client(server).chat.completions.create(
        model="parallax", messages=messages, max_completion_tokens=9
    )
    message = answer.choices[0].message
    assert (message.role, message.content, answer.step) == ("assistant", "10:hello", 10)
    (request,) = server.inference.requests
    assert request.messages == [ChatMessage("developer", "rules"), ChatMessage("user", "hello")]
    assert request.max_tokens == 9


def test_every_stream_chunk_names_the_version(start_server):
    client = create_openai_client(start_server())
    *chunks, usage_chunk = client.completions.create(
        model="parallax", prompt="a\n\nb", stream=True, stream_options={"include_usage": True}
    )
    assert [chunk.choices[0].text for chunk in chunks] == ["10:", "a\n\nb"]
    assert [chunk.choices[0].finish_reason for chunk in chunks] == [None, "length"]
    assert {chunk.step for chunk in [*chunks, usage_chunk]} == {10}
    assert usage_chunk.usage.completion_tokens == 2

    deltas = client.chat.completions.create(model="parallax", messages=MESSAGES, stream=True)
    fields = [(c.choices[0].delta.role, c.choices[0].delta.content, c.step) for c in deltas]
    assert fields == [("assistant", "10:", 10), (None, "hello", 10)]


def test_prompt_list_and_n_give_ordered_choices(start_server):
    server = start_server()
    answer = create_openai_client(server).completions.create(
        model="parallax", prompt=["a", "b"], n=2, seed=5
    )
    assert [(c.index, c.text) for c in answer.choices] == list(
        enumerate(["10:a", "10:a", "10:b", "10:b"])
    )
    assert [request.seed for request in server.inference.requests] == [5, 0x4F1BBCDCBFA53E10] * 2
    assert (answer.usage.prompt_tokens, answer.usage.completion_tokens) == (10, 8)


def test_listed_model_name_does_not_pin(start_server):
    server = start_server()
    client = create_openai_client(server)
    (model,) = client.models.list()
    assert (model.base_model_dtype, model.base_model_revision) == ("float32", None)
    server.backend.weights[20] = create_weights(20)
    assert client.completions.create(model=model.id, prompt="a").step == 20
    assert client.completions.create(model="parallax@10", prompt="a").choices[0].text == "10:a"
    assert client.models.retrieve("parallax@10").id == "parallax@10"
    with pytest.raises(openai.NotFoundError, match=r"stores \[10, 20\]"):
        client.completions.create(model="parallax@15", prompt="a")
    with pytest.raises(openai.NotFoundError, match="parallax@STEP"):
        client.completions.create(model="parallax:10", prompt="a")


@pytest.mark.parametrize("is_stream", [False, True])
@pytest.mark.parametrize(("confirmed_step", "generation_count"), [(10, 1), (20, 2)])
def test_inference_overlaps_the_quorum_check(
    start_server, is_stream, confirmed_step, generation_count
):
    server = start_server()
    backend = server.backend
    backend.quorum_replied.clear()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(server.post_completion, stream=is_stream)
        wait_until(lambda: server.inference.requests and not server.inference.running_count)
        assert not future.done()
        backend.weights[confirmed_step] = create_weights(confirmed_step)
        backend.confirmed_step = confirmed_step
        backend.quorum_replied.set()
        body = future.result().data.decode()
    assert [step for step in (10, 20) if f'"text":"{step}:' in body] == [confirmed_step]
    assert len(server.inference.requests) == generation_count


@pytest.mark.parametrize("is_stream", [False, True])
def test_partition_refuses_only_reads_without_min_step(start_server, is_stream):
    server = start_server()
    server.backend.confirmed_step = None
    for fields in ({}, {"min_step": 11}, {"min_step": 0, "headers": {"X-Parallax-Min-Step": "11"}}):
        response = server.post_completion(stream=is_stream, **fields)
        assert (response.status, response.headers["Retry-After"]) == (503, "1")
        assert response.json()["error"]["code"] == "version_unavailable"
    assert server.post_completion(stream=is_stream, min_step=10).status == 200
    assert server.post_completion(stream=is_stream, min_step=0).status == 200


def test_node_without_a_version_refuses(start_server):
    server = start_server(FakeBackend(steps=()))
    assert server.post_completion().status == 503
    assert server.send_request("GET", "/readyz").status == 503
    assert server.send_request("GET", "/healthz").status == 200


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"logprobs": 21}, "logprobs"),
        ({"echo": "yes"}, "echo"),
        ({"frequency_penalty": 0.5}, "frequency_penalty"),
        ({"logit_bias": {"5": 1}}, "logit_bias"),
        ({"minstep": 3}, "minstep"),
        ({"prompt": [1, "a"]}, "prompt"),
        ({"prompt": None}, "prompt"),
        ({"prompt": "too long"}, "context length"),
        ({"prompt": "too long", "stream": True}, "context length"),
        ({"max_tokens": -1}, "max_tokens"),
        ({"max_tokens": 10**6}, "max_completion_tokens"),
        ({"temperature": -1}, "temperature"),
        ({"min_step": -1}, "min_step"),
        ({"min_step": True}, "min_step"),
        ({"min_step": 10**30}, "min_step"),
        ({"min_step": 11, "model": "parallax@10"}, "below min_step"),
        ({"model": "parallax@"}, "step"),
        ({"prompt": ["a"] * 17, "n": 2}, "32 choices"),
        ({"headers": {"X-Parallax-Min-Step": "1e3"}}, "X-Parallax-Min-Step"),
    ],
)
def test_invalid_request_names_the_cause(start_server, fields, expected_text):
    response = start_server().post_completion(**fields)
    assert response.status == 400
    assert expected_text in response.json()["error"]["message"]


def test_neutral_parameters_are_accepted(start_server):
    response = start_server().post_completion(
        best_of=1, logit_bias={}, presence_penalty=0.0, logprobs=None, stop=None, user="a", seed=-1
    )
    assert response.status == 200


@pytest.mark.parametrize(
    "body",
    [b"", b"[]", b"{", b'{"prompt": "\xff"}', b'{"prompt": "\\ud800"}', b'{"a":' + b"[" * 10**5],
    ids=["empty", "array", "truncated", "latin-1", "surrogate", "nested"],
)
def test_malformed_body_is_refused(start_server, body):
    response = start_server().send_request("POST", "/v1/completions", body=body)
    assert (response.status, response.json()["error"]["code"]) == (400, "invalid_json")


def test_worker_failure_is_never_a_short_answer(start_server):
    client = create_openai_client(start_server())
    with pytest.raises(openai.InternalServerError, match="worker exited"):
        client.completions.create(model="parallax", prompt="crash")
    with pytest.raises(openai.APIError, match="worker exited"):
        list(client.completions.create(model="parallax", prompt="crash", stream=True))


def test_hung_worker_times_out(start_server):
    response = start_server(inference_timeout_s=0.05).post_completion(prompt="hang")
    assert response.status == 503
    assert "inference_timeout_s" in response.json()["error"]["message"]


def test_unexpected_exception_text_is_not_disclosed(start_server, caplog):
    response = start_server().post_completion(prompt="raise")
    assert response.status == 500
    (record,) = [record for record in caplog.records if record.msg == "api_request_failed"]
    assert "secret" not in f"{response.data} {record.fields} {caplog.text}"


def test_disconnect_cancels_generation_and_frees_its_slot(start_server):
    server = start_server(max_concurrent_completions=1)
    client = create_openai_client(server)
    with client.completions.create(model="parallax", prompt="hang", stream=True) as stream:
        next(stream)
        with pytest.raises(openai.RateLimitError, match="max_concurrent_completions"):
            client.completions.create(model="parallax", prompt="a")
    wait_until(lambda: server.inference.running_count == 0)
    assert server.post_completion().status == 200


@pytest.mark.parametrize(
    ("name", "value"),
    [("name", "nurse"), ("function_call", {"name": "f"}), ("tool_calls", [{}]), ("refusal", "no")],
)
def test_unsupported_message_field_is_refused_unless_empty(start_server, name, value):
    server = start_server()

    def post_message(field_value):
        messages = [*MESSAGES, {"role": "assistant", "content": "a", name: field_value}]
        return server.send_request("POST", "/v1/chat/completions", json={"messages": messages})

    error = post_message(value).json()["error"]
    assert (error["code"], error["param"]) == ("unsupported_parameter", f"messages[1].{name}")
    assert [post_message(empty).status for empty in (None, type(value)())] == [200, 200]


def test_consecutive_seeds_share_no_choice(start_server):
    server = start_server()
    for seed in range(-2, 3):
        assert server.post_completion(seed=seed, n=32).status == 200
    assert len({request.seed for request in server.inference.requests}) == 5 * 32
