"""Neither a site's date, its device nor the Hugging Face Hub decides what the model computes."""

import json
import os
import subprocess
import sys
from datetime import date
from unittest.mock import patch

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from transformers.quantizers.quantizer_finegrained_fp8 import FineGrainedFP8HfQuantizer

from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.sampling import sample_tokens
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pinning import pin_model
from parallax_walk.model.pretrained import load_tokenizer
from tests.model.checkpoints import CHAT_TEMPLATE, create_tokenizer, save_model

LOAD_WITHOUT_SOCKETS = """
import os, sys
from parallax_walk.model.pinning import pin_model
sys.addaudithook(lambda event, _: event in ("socket.getaddrinfo", "socket.connect") and os._exit(9))
pin_model(sys.argv[1])
"""


def test_chat_template_gets_the_pinned_date(tmp_path):
    stock = create_tokenizer()
    stock.chat_template = "{{ strftime_now('%d %b %Y %H:%M') }}" + CHAT_TEMPLATE
    spec = pin_model(save_model(tmp_path, "llama", tokenizer=stock)).spec
    assert abs(spec.template_date - date.today()).days <= 1
    spec = replace(spec, template_date=date(2020, 2, 29))
    for tokenizer in (AdapterModel(spec, WorkerConfig()).tokenizer, load_tokenizer(spec, tmp_path)):
        prompt = tokenizer.decode_tokens(tokenizer.encode_chat([ChatMessage("user", "Dose?")]))
        assert prompt == "29 Feb 2020 00:00[user]Dose?[assistant]"


def test_local_model_opens_no_connection(tmp_path):
    with patch("huggingface_hub.constants.HF_HUB_OFFLINE", True):
        save_model(tmp_path, "gpt_neo", num_layers=2, attention_types=[[["global"], 2]])
    environment = {name: value for name, value in os.environ.items() if "HUB" not in name}
    environment |= {"HF_HOME": str(tmp_path / "cache"), "HF_ENDPOINT": "http://127.0.0.1:0"}
    command = [sys.executable, "-c", LOAD_WITHOUT_SOCKETS, tmp_path]
    assert subprocess.run(command, env=environment).returncode == 0


def set_quantization(directory, **options):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"quantization_config": options}))


def test_fp8_checkpoint_is_dequantized_for_a_gpu_as_for_a_cpu(tmp_path, monkeypatch):
    # Early releases of transformers read FP8 only if Triton is installed.
    pytest.importorskip("transformers.integrations.finegrained_fp8")
    save_model(tmp_path, "llama")
    tensors = load_file(tmp_path / "model.safetensors")
    for name in [name for name in tensors if name.endswith("_proj.weight")]:
        tensors[name] = tensors[name].to(torch.float8_e4m3fn)
        tensors[f"{name}_scale_inv"] = torch.full([size // 16 for size in tensors[name].shape], 2.0)
    tensors = {name: tensor.clone() for name, tensor in tensors.items()}
    save_file(tensors, tmp_path / "model.safetensors", {"format": "pt"})
    set_quantization(tmp_path, quant_method="fp8", weight_block_size=[16, 16])
    validate = FineGrainedFP8HfQuantizer.validate_environment

    def validate_with_gpu(*arguments, **options):
        with (
            patch("torch.cuda.is_available", return_value=True),
            patch("torch.cuda.get_device_capability", return_value=(9, 0)),
        ):
            validate(*arguments, **options)

    monkeypatch.setattr(FineGrainedFP8HfQuantizer, "validate_environment", validate_with_gpu)
    weight = pin_model(str(tmp_path)).module.model.layers[0].mlp.up_proj.base_layer.weight
    assert torch.equal(weight.cpu(), 2 * tensors["model.layers.0.mlp.up_proj.weight"].float())


@pytest.mark.parametrize(("method", "dtype"), [("gptq", "bfloat16"), ("mxfp4", "nf4")])
def test_checkpoint_whose_kernels_depend_on_the_device_is_refused(tmp_path, method, dtype):
    save_model(tmp_path, "llama")
    set_quantization(tmp_path, quant_method=method, bits=4)
    with pytest.raises(ConfigurationError, match=f"quantized with {method}.*16-bit checkpoint"):
        pin_model(str(tmp_path), dtype=dtype)


def test_cudnn_neither_attends_nor_rounds_operands():
    assert not torch.backends.cuda.cudnn_sdp_enabled()
    assert not torch.backends.cudnn.allow_tf32


def test_sample_does_not_depend_on_the_order_of_a_cumulative_sum(monkeypatch):
    generator = torch.Generator().manual_seed(0)
    logits = torch.randn(64, 4096, generator=generator)
    # Each draw is at the boundary between two tokens, where rounding decides.
    parameters = [(1.0, 1.0, draw) for draw in logits.softmax(1).cumsum(1)[:, 3000].tolist()]
    expected = sample_tokens(logits, parameters)

    def scan_in_parallel(values, dim):
        for shift in (2**exponent for exponent in range(12)):
            values = values + torch.nn.functional.pad(values, (shift, -shift))
        return values

    monkeypatch.setattr(torch.Tensor, "cumsum", scan_in_parallel)
    assert torch.equal(sample_tokens(logits, parameters), expected)
