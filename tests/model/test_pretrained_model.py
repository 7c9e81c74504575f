"""Runs the Hugging Face path on small random models of real architectures, saved locally."""

import re
import shutil

import pytest
import tokenizers
import torch
import transformers
from msgspec.structs import replace
from peft import PeftModel

from parallax_walk.adapter.export import write_peft_adapter
from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin.model_check import load_checked_model
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.spec import create_model_spec
from parallax_walk.training.replay import evaluate_loss, load_model, replay_visit
from parallax_walk.training.tiny_model import create_tiny_model
from tests.inference.generation_helpers import generate_chunks, join_text
from tests.model.checkpoints import ARCHITECTURES, END_TOKEN, get_auto_class, save_model
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS


@torch.no_grad()
def assert_export_has_same_logits(directory, weights, spec, base_model):
    write_peft_adapter(directory, weights, spec)
    exported = PeftModel.from_pretrained(base_model, directory).eval()
    model, tokens = load_model(spec), torch.arange(1, 30)[None]
    model.load_values(weights.values, weights.grid_step)
    assert torch.equal(exported(input_ids=tokens).logits, model.module(input_ids=tokens).logits)
    with exported.disable_adapter():
        assert not torch.allclose(exported(input_ids=tokens).logits, model.module(tokens).logits)
    return exported


def test_tiny_model_export_has_the_same_logits(tmp_path):
    weights = replay_visit(INITIAL_WEIGHTS, MODEL, SETTINGS, NOTES, 0, 0, 4)
    assert_export_has_same_logits(tmp_path, weights, MODEL, create_tiny_model(MODEL))


@pytest.mark.parametrize("model_type", ARCHITECTURES)
def test_architecture_trains_exports_and_generates(tmp_path, model_type):
    directory = save_model(tmp_path / "base", model_type)
    spec = load_checked_model(directory, SETTINGS, rank=4).spec
    assert not any(re.search(r"vis|projector|router|\.gate\.", item.name) for item in spec.tensors)
    weights = initial = create_initial_weights(spec, SETTINGS)
    for step in range(2):
        weights = replay_visit(weights, spec, SETTINGS, NOTES, step, 4 * step, 4)
    assert evaluate_loss(weights, spec, SETTINGS, NOTES) < evaluate_loss(
        initial, spec, SETTINGS, NOTES
    )
    base_model = get_auto_class(model_type).from_pretrained(directory)
    exported = assert_export_has_same_logits(tmp_path / "adapter", weights, spec, base_model)

    model = load_model(spec)
    # The lengths are below, across and above the threshold of LongRoPE.
    cases = [("Dx", 9), ("the patient has no pain at rest", 3), ("fever", 6), ("no fever", 12)]
    requests = [GenerationRequest(text, max_tokens=count, temperature=0) for text, count in cases]
    for request, chunks in zip(requests, generate_chunks(model, requests), strict=True):
        prompt = torch.tensor([model.tokenizer.encode_text(request.prompt)])
        output = exported.generate(
            input_ids=prompt, max_new_tokens=request.max_tokens, do_sample=False, use_cache=False
        )
        expected = model.tokenizer.decode_tokens(output[0, prompt.shape[1] :].tolist())
        assert join_text(chunks) == expected


def test_bfloat16_base_trains_a_float32_adapter(tmp_path):
    spec = create_model_spec(save_model(tmp_path, "llama"), 4, 4, ["q_proj", "v_proj"], "bfloat16")
    initial = create_initial_weights(spec, SETTINGS)
    assert replay_visit(initial, spec, SETTINGS, NOTES, 0, 0, 4) != initial
    model = load_model(spec)
    assert len(model.factors) == 8
    assert {factor.dtype for factor in model.factors} == {torch.float32}
    assert model.module.get_input_embeddings().weight.dtype == torch.bfloat16


def test_site_with_other_files_is_refused_with_the_difference(tmp_path):
    spec = create_model_spec(save_model(tmp_path / "base", "llama"))
    copy = shutil.copytree(tmp_path / "base", tmp_path / "copy")
    config = WorkerConfig(device="cpu", model_directory=str(copy))
    (copy / "README.md").write_text("Documentation is not pinned.")
    assert AdapterModel(spec, config).spec == spec
    with (copy / "model.safetensors").open("ab") as file:
        file.write(b"\0")
    (copy / "tokenizer.json").rename(copy / "vocab.json")
    differences = r"tokenizer.json is missing; model.safetensors has hash .*vocab.json is not in"
    with pytest.raises(ConfigurationError, match=differences):
        AdapterModel(spec, config)


def test_invalid_choices_are_named(tmp_path):
    directory = save_model(tmp_path, "llama")
    for target, message in [
        ("lm_head", "tied to the input embeddings"),
        ("embed_tokens", "not a linear layer"),
        ("query", "choose from q_proj"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            create_model_spec(directory, target_modules=[target])
    spec = create_model_spec(directory)
    with pytest.raises(ConfigurationError, match=r"worker\.device"):
        AdapterModel(spec, WorkerConfig(device="cuda:99"))
    with pytest.raises(ConfigurationError, match="sequence_length is 100000"):
        settings = replace(SETTINGS, sequence_length=100_000)
        replay_visit(create_initial_weights(spec, settings), spec, settings, NOTES, 0, 0, 1)
    (tmp_path / "model.safetensors").rename(tmp_path / "pytorch_model.bin")
    with pytest.raises(ConfigurationError, match="pickled weights"):
        create_model_spec(directory)


def test_chat_template_is_applied_and_user_text_stays_text(tmp_path):
    tokenizer = load_model(create_model_spec(save_model(tmp_path, "llama"))).tokenizer
    tokens = tokenizer.encode_chat([ChatMessage("user", "pain?")])
    assert tokenizer.decode_tokens(tokens) == "[user]pain?[assistant]"
    assert tokens.count(*tokenizer.end_tokens) == 1
    assert tokenizer.decode_tokens(tokenizer.encode_text(f"a{END_TOKEN}")) == f"a{END_TOKEN}"
    with pytest.raises(ConfigurationError, match="special token"):
        tokenizer.encode_chat([ChatMessage("user", END_TOKEN)])


def test_special_token_in_a_text_is_spelled_out_by_a_unigram_model(tmp_path):
    pieces = [("<unk>", 0.0), ("</s>", 0.0), *((character, -1.0) for character in "ab</s>")]
    backend = tokenizers.Tokenizer(tokenizers.models.Unigram(pieces, 0))
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend, eos_token="</s>", unk_token="<unk>"
    ).save_pretrained(tmp_path)
    assert PretrainedTokenizer(tmp_path, None).encode_text("ab</s>a") == [2, 3, 4, 5, 6, 7, 2]
