"""Writes a base model as GGUF and serves it with llama.cpp, whose package has no converter."""

import json
import socket
import subprocess
from contextlib import contextmanager, suppress

import gguf
import urllib3

from tests.serving.fakes import wait_until


def write_base_gguf(path, model, architecture, tokenizer=None):
    """Without `tokenizer`, which must be byte-level BPE, prompts have to be token ids."""
    config = model.config.get_text_config()
    head_count = config.num_attention_heads
    key_head_count = getattr(config, "num_key_value_heads", head_count)
    head_size = getattr(config, "head_dim", None) or config.hidden_size // head_count
    writer = gguf.GGUFWriter(path, architecture)
    writer.add_block_count(config.num_hidden_layers)
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(getattr(config, "intermediate_size", 4 * config.hidden_size))
    writer.add_head_count(head_count)
    writer.add_head_count_kv(key_head_count)
    writer.add_key_length(head_size)
    writer.add_value_length(head_size)
    if architecture == "gpt2":
        writer.add_layer_norm_eps(config.layer_norm_epsilon)
    else:
        writer.add_layer_norm_rms_eps(config.rms_norm_eps)
        rope = config.rope_parameters.get("full_attention", config.rope_parameters)
        writer.add_rope_freq_base(rope["rope_theta"])
    add_vocabulary(writer, config, tokenizer)
    names = gguf.get_tensor_name_map(
        gguf.MODEL_ARCH[architecture.upper()], config.num_hidden_layers
    )
    for source_name, parameter in model.named_parameters():
        name = names.get_name(source_name.replace("language_model.", ""), (".weight", ".bias"))
        values = parameter.detach().float()
        if name is None:
            continue
        if architecture == "gpt2" and name.startswith("blk.") and values.ndim == 2:
            values = values.T
        if architecture == "gemma3" and "norm" in name:
            values = values + 1
        if architecture == "llama" and name.endswith(("attn_q.weight", "attn_k.weight")):
            rows = [
                start + half + index
                for start in range(0, len(values), head_size)
                for index in range(head_size // 2)
                for half in (0, head_size // 2)
            ]
            values = values[rows]
        writer.add_tensor(name, values.contiguous().numpy())
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def add_vocabulary(writer, config, tokenizer):
    if tokenizer is None:
        writer.add_tokenizer_model("llama")
        writer.add_token_list([f"t{index} " for index in range(config.vocab_size)])
    else:
        writer.add_tokenizer_model("gpt2")
        writer.add_tokenizer_pre("smollm")
        writer.add_token_list(tokenizer.convert_ids_to_tokens(range(config.vocab_size)))
        merges = json.loads(tokenizer.backend_tokenizer.to_str())["model"]["merges"]
        writer.add_token_merges([" ".join(pair) for pair in merges])
        special_ids = tokenizer.added_tokens_decoder
        writer.add_token_types([3 if i in special_ids else 1 for i in range(config.vocab_size)])
    writer.add_eos_token_id(config.eos_token_id)


@contextmanager
def start_llama_server(*options):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = ["llama-server", "--host", "127.0.0.1", "--port", port, "--log-disable", *options]
    process, url = subprocess.Popen(list(map(str, command))), f"http://127.0.0.1:{port}"

    def is_ready():
        assert process.poll() is None
        with suppress(urllib3.exceptions.HTTPError):
            return urllib3.request("GET", f"{url}/health", retries=False).status == 200

    try:
        wait_until(is_ready)
        yield url
    finally:
        process.kill()
        process.wait()
