"""The checkpoint that a site keeps for the momentum of its next visit."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.update import BLOCK_LENGTH, count_blocks, gather_blocks
from parallax_walk.config.model import ModelSpec, TensorSpec
from parallax_walk.training.checkpoint_file import Checkpoint, CheckpointFile
from parallax_walk.training.defaults import create_default_training
from parallax_walk.training.privacy import step_size

# The last block is partial, and blocks are drawn in runs of 4.
COUNT = 1030 * BLOCK_LENGTH + 7
MODEL = ModelSpec("model", 1, (TensorSpec("a", (COUNT,)),))
CHECKPOINT = Checkpoint(np.arange(COUNT, dtype=np.int32), 0.25, 1000, (b"genesis", 1, 2, 3))


def open_file(directory, sparsity=4, model=MODEL):
    settings = create_default_training(True, 0.05)
    settings = replace(settings, privacy=replace(settings.privacy, sparsity=sparsity))
    block_count = step_size.select_step_size(settings, COUNT, math.inf).block_count
    return CheckpointFile(directory / "budget.sqlite", model, settings), block_count


@pytest.mark.parametrize("divisor", [1, 2, 100])
def test_next_visit_finds_its_blocks_and_all_blocks_are_drawn_equally(tmp_path, divisor):
    file, block_count = open_file(tmp_path)
    counts = np.zeros(count_blocks(COUNT))
    for _ in range(200):
        file.store_checkpoint(CHECKPOINT)
        indices, loaded = file.draw_block_indices(block_count // divisor), file.load_checkpoint()
        assert loaded[1:4] == CHECKPOINT[1:4] and loaded.has_blocks(indices)
        expected = gather_blocks(CHECKPOINT.values, indices)
        assert np.array_equal(loaded.select_blocks(indices).values, expected)
        assert expected.size <= step_size.count_max_weights(COUNT, block_count // divisor)
        counts[indices] += 1
    assert counts.sum() / 200 == pytest.approx(block_count // divisor, rel=0.02)
    assert counts[:515].sum() == pytest.approx(counts.sum() / 2, rel=0.4)
    assert counts.max() < 100


def test_file_has_only_the_blocks_of_one_visit(tmp_path):
    file, _ = open_file(tmp_path)
    file.store_checkpoint(CHECKPOINT)
    [path] = tmp_path.iterdir()
    assert path.stat().st_size < 0.26 * CHECKPOINT.values.nbytes
    assert not file.load_checkpoint().has_blocks(None)
    assert not file.load_checkpoint().has_blocks(np.arange(500))


def test_visit_without_a_checkpoint_removes_the_file(tmp_path):
    file, _ = open_file(tmp_path)
    file.store_checkpoint(CHECKPOINT)
    file.store_checkpoint(None)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("damage", [lambda x: b"", lambda x: x[:-9], lambda x: x[:99] + x[98:-1]])
def test_damaged_file_is_ignored(tmp_path, damage):
    file, block_count = open_file(tmp_path)
    file.store_checkpoint(CHECKPOINT)
    [path] = tmp_path.iterdir()
    path.write_bytes(damage(path.read_bytes()))
    assert file.load_checkpoint() is None
    assert file.draw_block_indices(block_count).size == pytest.approx(block_count, abs=4)


@pytest.mark.parametrize("change", [{"sparsity": 2}, {"model": replace(MODEL, name="other")}])
def test_file_of_another_layout_is_ignored(tmp_path, change):
    open_file(tmp_path)[0].store_checkpoint(CHECKPOINT)
    assert open_file(tmp_path, **change)[0].load_checkpoint() is None


def test_unwritable_file_does_not_fail_the_visit(tmp_path):
    file, _ = open_file(tmp_path / "missing")
    file.store_checkpoint(CHECKPOINT)
    assert file.load_checkpoint() is None
