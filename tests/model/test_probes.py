"""A site that computes another function than the pinned one is refused, and an honest one not."""

import asyncio
import contextlib
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import torch
from msgspec.structs import replace

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.admin import doctor
from parallax_walk.admin.model_check import load_checked_model, update_model_pins, verify_site_model
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.model import ModelProbes
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError, WorkerError
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.model.probes import ModelMismatchError
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.training.privacy import row_gradients
from parallax_walk.training.probes import verify_inference, verify_training
from parallax_walk.waiting import wait_until
from parallax_walk.workers.inference_client import InferenceClient
from parallax_walk.workers.main import verify_model
from tests.admin.consortia import create_consortium
from tests.model.checkpoints import ARCHITECTURES, save_model
from tests.workers.worker_setup import NOTES, SETTINGS, TIMEOUT_S, start_trainer


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    return load_checked_model(save_model(tmp_path_factory.mktemp("base"), "llama"), SETTINGS).spec


@pytest.fixture
def model(spec):
    return AdapterModel(spec, WorkerConfig())


def drop_spaces(monkeypatch):
    encode = PretrainedTokenizer.encode_text
    monkeypatch.setattr(
        PretrainedTokenizer, "encode_text", lambda self, text: encode(self, text.replace(" ", ""))
    )


def change_attention(monkeypatch, change_output):
    attend = torch.nn.functional.scaled_dot_product_attention

    def attend_wrongly(query, key, value, attn_mask=None, **options):
        return change_output(attend(query, key, value, attn_mask, **options), key, attn_mask)

    monkeypatch.setattr(torch.nn.functional, "scaled_dot_product_attention", attend_wrongly)


@pytest.mark.parametrize(
    ("model_type", "dtype"),
    [(name, "float32") for name in ARCHITECTURES]
    + [(name, "bfloat16") for name in ("gpt2", "llama", "qwen2_moe")],
)
def test_site_with_other_kernels_passes(tmp_path, model_type, dtype):
    spec = load_checked_model(save_model(tmp_path, model_type), SETTINGS, dtype=dtype).spec
    model = AdapterModel(spec, WorkerConfig())
    model.module.set_attn_implementation("eager")
    expected = model.flat_weights.normal_().clone()
    verify_training(model)
    verify_inference(model)
    assert torch.equal(model.flat_weights, expected)
    assert spec.probes.logprobs.tolerance < (0.1 if dtype == "float32" else 0.3)


def test_model_whose_pad_token_cannot_be_packed_passes(model):
    def set_pad_to_nan(_, inputs, output):
        if (inputs[0] == 0).any() and len(inputs[0]) == 1:
            return output.where(inputs[0][..., None] != 0, torch.nan)

    model.module.get_input_embeddings().register_forward_hook(set_pad_to_nan)
    assert verify_training(model) is None


@pytest.mark.parametrize("verify", [verify_training, verify_inference])
def test_other_tokens_are_refused(model, monkeypatch, verify):
    drop_spaces(monkeypatch)
    with pytest.raises(ModelMismatchError, match="the tokenizer differs in text, decoding"):
        verify(model)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_other_position_encoding_is_refused_with_the_releases_to_install(tmp_path, dtype):
    spec = load_checked_model(save_model(tmp_path, "llama"), SETTINGS, dtype=dtype).spec
    spec = replace(spec, probes=replace(spec.probes, libraries="transformers==9.1"))
    model = AdapterModel(spec, WorkerConfig())
    model.module.model.rotary_emb.inv_freq *= 0.9
    for verify in (verify_training, verify_inference):
        with pytest.raises(ModelMismatchError, match=r"differ by.*install transformers==9\.1"):
            verify(model)


@pytest.mark.parametrize("has_probes", [True, False])
@pytest.mark.parametrize(
    ("verify", "is_affected", "path"),
    [
        (verify_inference, lambda output, mask: output.shape[2] == 1, "a single completion"),
        (verify_inference, lambda output, mask: len(output) > 1, "an evaluation"),
        (
            verify_inference,
            lambda output, mask: len(output) > 1 and mask is not None,
            "batched completions",
        ),
        (verify_training, lambda output, mask: len(output) > 1, "padded rows"),
        (verify_training, lambda output, mask: mask is not None, "packed notes"),
    ],
)
def test_fault_of_one_path_is_refused(spec, monkeypatch, has_probes, verify, is_affected, path):
    model = AdapterModel(spec if has_probes else replace(spec, probes=None), WorkerConfig())
    change_attention(
        monkeypatch,
        lambda output, key, mask: (
            output * (1 - 0.1 * (key.shape[2] > 16 and is_affected(output, mask)))
        ),
    )
    with pytest.raises(ModelMismatchError, match=f"log-probabilities of {path} differ"):
        verify(model)


@pytest.mark.parametrize(("factor", "message"), [(torch.nan, "are not finite"), (0.9, "differ")])
def test_wrong_backward_pass_is_refused(model, monkeypatch, factor, message):
    def scale_masked_gradient(output, _, mask):
        if output.requires_grad and mask is not None:
            output.register_hook(lambda gradient: gradient * factor)
        return output

    change_attention(monkeypatch, scale_masked_gradient)
    verify_inference(model)
    with pytest.raises(ModelMismatchError, match=f"private gradients of packed notes {message}"):
        verify_training(model)


def test_private_step_without_a_gradient_is_refused(model, monkeypatch):
    monkeypatch.setattr(row_gradients, "add_row_products", lambda *_: None)
    with pytest.raises(ModelMismatchError, match=r"private gradients .* all zero"):
        verify_training(model)


def test_library_error_in_a_probe_names_the_remedy(model, monkeypatch):
    monkeypatch.setattr(row_gradients, "add_row_products", lambda *_: [].pop())
    with pytest.raises(WorkerError, match=r"fails in its probes with IndexError.*install"):
        verify_model(model, "trainer")


def test_workers_refuse_once_a_new_manifest_has_other_probes(spec):
    config, weights = NodeConfig("site", NOTES), create_initial_weights(spec, SETTINGS)
    other = replace(spec, probes=replace(spec.probes, token_hashes={"chat": "0"}))

    async def run_workers():
        inference, request = InferenceClient(config, spec), GenerationRequest("a", max_tokens=1)
        await inference.start()
        async with start_trainer(config, spec) as trainer:
            assert [chunk async for chunk in inference.generate(weights, request)]
            assert trainer.is_ready and inference.get_error() is None
            for client in (trainer, inference):
                client.update_model(other)
            with pytest.raises(WorkerError, match="tokenizer differs in chat"):
                await anext(inference.generate(weights, request))
            assert "tokenizer differs in chat" in inference.get_error()
            await wait_until(lambda: "tokenizer differs in chat" in trainer.error, TIMEOUT_S)
            assert not trainer.is_ready
        await inference.close()

    asyncio.run(run_workers())


def test_probes_are_added_and_replaced_only_on_request(spec, tmp_path, monkeypatch):
    manifest, unpinned = create_consortium(tmp_path).load_manifest(), replace(spec, probes=None)
    assert update_model_pins(unpinned, None, False) == spec
    drop_spaces(monkeypatch)
    with pytest.raises(ConfigurationError, match=r"tokenizer differs.*--replace-probes"):
        update_model_pins(spec, None, False)
    replaced = update_model_pins(spec, None, True)
    assert replaced.probes.token_hashes != spec.probes.token_hashes
    for old, new in ((unpinned, spec), (spec, replaced)):
        check_successor(replace(manifest, model=old), replace(manifest, serial=2, model=new))
    with pytest.raises(ConfigurationError, match="changes the model"):
        check_successor(replace(manifest, model=spec), replace(manifest, serial=2, model=unpinned))


def test_doctor_names_missing_probes_and_a_mismatch(spec, tmp_path, monkeypatch):
    manifest = create_consortium(tmp_path).load_manifest()

    def check_model(model):
        arguments = NodeConfig("site", NOTES), replace(manifest, model=model)
        return doctor._run_check("model", "", doctor._check_model, *arguments)

    assert check_model(spec).status == "ok"
    check = check_model(replace(spec, probes=None))
    assert check.status == "warning" and "pin-model" in check.fix
    drop_spaces(monkeypatch)
    check = check_model(spec)
    assert check.status == "failed" and "tokenizer" in check.detail and "worker.device" in check.fix


def test_doctor_fails_for_nf4_without_bitsandbytes(spec, monkeypatch):
    monkeypatch.setitem(sys.modules, "bitsandbytes", None)
    manifest = SimpleNamespace(model=replace(spec, dtype="nf4"))
    with pytest.raises(ConfigurationError, match=r"install parallax-walk\[nf4\]"):
        doctor._check_model(NodeConfig("site", NOTES), manifest)


def test_probes_of_a_signed_manifest_still_pass():
    """The file changes only with a migration: it fixes the probes' texts, adapter and order."""
    path = Path(__file__).with_name("tiny_model_probes.json")
    probes = msgspec.json.decode(path.read_bytes(), type=ModelProbes)
    for seed in (0, 1):
        spec = replace(create_tiny_model_spec(0.5, seed), probes=probes)
        with pytest.raises(ModelMismatchError) if seed else contextlib.nullcontext():
            verify_site_model(spec, WorkerConfig(), is_trainer=True)
