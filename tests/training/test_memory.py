import pytest
import torch
from msgspec.structs import replace

from parallax_walk.model import device_memory
from parallax_walk.model.cgroups import list_cgroup_free_sizes
from parallax_walk.training import memory, visit
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.replay import replay_visit
from tests.training.test_clipping import create_model
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS


def record_row_counts(module):
    row_counts = []
    module.register_forward_pre_hook(lambda _, inputs: row_counts.append(len(inputs[0])))
    return row_counts


@pytest.mark.parametrize("batch_size", [2, 100])
def test_visit_has_the_same_bits_with_any_free_memory(monkeypatch, batch_size):
    settings = replace(SETTINGS, batch_size=batch_size)
    expected = replay_visit(INITIAL_WEIGHTS, MODEL, settings, NOTES, 0, 0, 2)
    monkeypatch.setattr(memory, "get_free_size", lambda _: 0)
    assert replay_visit(INITIAL_WEIGHTS, MODEL, settings, NOTES, 0, 0, 2) == expected


def test_split_and_checkpointed_batch_has_the_same_gradient(monkeypatch):
    model = create_model()
    batches = [create_batch(model, ["cough", "no acute findings", "ok"], 48, 0)]
    expected_loss = visit.compute_gradients(model, batches)
    expected = [factor.grad for factor in model.factors]
    monkeypatch.setattr(visit, "_MAX_TOKEN_COUNT", 40)
    monkeypatch.setattr(memory, "get_free_size", lambda _: 0)
    row_counts = record_row_counts(model.module.model.layers[0].mlp)
    assert visit.compute_gradients(model, batches) == pytest.approx(expected_loss)
    assert row_counts == [2, 2, 1, 1]
    torch.testing.assert_close([factor.grad for factor in model.factors], expected)


def test_private_micro_batches_shrink_with_the_free_memory(monkeypatch):
    model = create_model()
    clipper, batches = RowClipper(model), [create_batch(model, ["x" * 99] * 24, 64, 0)]
    row_counts = record_row_counts(model.module.model.layers[0].mlp)
    schedules = []
    for exponent in range(32, 16, -2):
        monkeypatch.setattr(memory, "get_free_size", lambda _, size=2**exponent: size)
        clipper.compute_clipped_sum(batches)
        schedules.append(row_counts.copy())
        row_counts.clear()
    assert schedules[0] == [24]
    assert any(sum(schedule) == 24 and len(schedule) > 1 for schedule in schedules)
    assert schedules[-1] == [1] * 48


@pytest.mark.parametrize(
    ("cgroup", "limit_path", "limit", "usage", "expected"),
    [
        ("0::/", "memory.max", "900", "anon 200\nshmem 100\nfile 600", [600]),
        ("0::/system.slice/node", "system.slice/memory.max", "900", "anon 950", [0]),
        ("0::/system.slice/node", "system.slice/node/memory.high", "500", "anon 200", [300]),
        ("0::/", "memory.max", "max", "anon 200", []),
        ("5:cpu:/\n4:memory:/docker/1", "memory/memory.limit_in_bytes", "9", "total_rss 2", [7]),
    ],
)
def test_cgroup_limits_count_without_the_page_cache(
    tmp_path, cgroup, limit_path, limit, usage, expected
):
    assert list_cgroup_free_sizes(tmp_path) == []
    path = tmp_path / "sys/fs/cgroup" / limit_path
    files = {tmp_path / "proc/self/cgroup": cgroup, path: limit, path.with_suffix(".stat"): usage}
    for file_path, text in files.items():
        file_path.parent.mkdir(parents=True, exist_ok=True)
        file_path.write_text(text + "\n")
    assert list_cgroup_free_sizes(tmp_path) == expected


def test_free_size_is_within_the_cgroup_limit(monkeypatch):
    monkeypatch.setattr(device_memory, "list_cgroup_free_sizes", lambda: [1 << 62, 600])
    assert memory.get_free_size(torch.device("cpu")) == 600
