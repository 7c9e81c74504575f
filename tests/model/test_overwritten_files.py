"""The weights in use are those whose hashes were verified, whatever happens to their file."""

from pathlib import Path

import pytest
import torch

from parallax_walk.errors import ConfigurationError
from parallax_walk.model import pretrained
from parallax_walk.model.spec import create_model_spec
from parallax_walk.training.replay import load_model
from tests.model.checkpoints import save_model


def overwrite_weights(directory):
    """Write zeros over the second half of the file, in place."""
    with Path(directory, "model.safetensors").open("r+b") as file:
        size = file.seek(0, 2)
        file.seek(size // 2)
        file.write(bytes(size - size // 2))


@pytest.mark.parametrize("model_type", ["llama", "gpt2"])
def test_loaded_model_ignores_a_change_of_its_file(tmp_path, model_type):
    model = load_model(create_model_spec(save_model(tmp_path, model_type), rank=2))
    tokens = torch.tensor([[1, 2, 3]])
    expected = model.module(tokens).logits
    overwrite_weights(tmp_path)
    assert torch.equal(model.module(tokens).logits, expected)


def test_file_that_changes_after_its_verification_is_refused(tmp_path, monkeypatch):
    spec = create_model_spec(save_model(tmp_path, "llama"), rank=2)
    load_checkpoint = pretrained.load_checkpoint

    def load_after_change(*arguments):
        overwrite_weights(tmp_path)
        return load_checkpoint(*arguments)

    monkeypatch.setattr(pretrained, "load_checkpoint", load_after_change)
    with pytest.raises(ConfigurationError, match="changed while it was loaded"):
        load_model(spec)
