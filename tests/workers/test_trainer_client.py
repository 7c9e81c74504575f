import asyncio
import os
import subprocess
import sys
import weakref

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from parallax_walk.adapter.chunk_codec import CHUNK_LENGTH
from parallax_walk.adapter.update import (
    BLOCK_LENGTH,
    BLOCKS_PER_PAGE,
    Update,
    apply_update,
    count_block_values,
    count_blocks,
)
from parallax_walk.adapter.update_codec import UpdateDecoder, encode_update
from parallax_walk.adapter.weights import Weights, create_initial_weights
from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.errors import WorkerError
from parallax_walk.model.spec import create_tiny_model_spec
from parallax_walk.training.replay import evaluate_loss, replay_visit
from parallax_walk.waiting import wait_until
from parallax_walk.workers import connection, load_watchdog, trainer_client, visit_runner
from parallax_walk.workers.priority import EARLY_VISIT_NICENESS
from tests.admin.consortia import run_command
from tests.workers.worker_setup import (
    INITIAL_WEIGHTS,
    MODEL,
    NOTES,
    SETTINGS,
    TIMEOUT_S,
    ForkServer,
    start_trainer,
)


@pytest.fixture(autouse=True)
def keep_idle_workers(monkeypatch):
    monkeypatch.setattr(trainer_client, "IDLE_TIMEOUT_S", TIMEOUT_S)


async def train_and_replay(trainer, weights, settings=SETTINGS, step=0, deadline_s=TIMEOUT_S):
    result = await trainer.train(weights, settings, step, 4 * step, deadline_s)
    expected = replay_visit(
        weights, MODEL, settings, NOTES, step, 4 * step, result.visit.step_count
    )
    assert apply_update(weights, result.update) == expected != weights
    return result


def test_clients_do_not_import_torch():
    modules = (
        "workers.trainer_client",
        "workers.inference_client",
        "model.spec",
        "workers.fork_server",
    )
    imports = "".join(f"import parallax_walk.{module}\n" for module in modules)
    subprocess.run(
        [sys.executable, "-c", f"{imports}import sys; assert 'torch' not in sys.modules"],
        check=True,
    )


@pytest.mark.parametrize("is_forked", [True, False])
def test_visits_learn_and_replay_bit_for_bit(fork_server, is_forked):
    config = fork_server.create_config() if is_forked else NodeConfig("site", NOTES)
    settings = replace(SETTINGS, warmup_steps=3, decay_steps=20)

    async def run():
        async with start_trainer(config) as trainer:
            weights = INITIAL_WEIGHTS
            for step in range(9):
                if step % 3:
                    # Every other preparation is for a position that is not the next one.
                    trainer.prepare(settings, 4 * step + step % 3 - 1)
                    await asyncio.sleep(0.05)
                result = await train_and_replay(trainer, weights, settings, step)
                weights = apply_update(weights, result.update)
            return result, weights

    result, weights = asyncio.run(run())
    initial_loss = evaluate_loss(INITIAL_WEIGHTS, MODEL, SETTINGS, NOTES)
    assert evaluate_loss(weights, MODEL, SETTINGS, NOTES) < 0.8 * initial_loss
    assert result.visit.held_out_loss < 0.9 * initial_loss
    assert result.visit.step_count == result.visit.planned_step_count == 4


@pytest.mark.parametrize("max_inline_count", [0, 1 << 30])
def test_visit_from_a_sparse_child_of_preloaded_weights_replays(
    fork_server, monkeypatch, max_inline_count
):
    monkeypatch.setattr(visit_runner, "_MAX_INLINE_PAGE_COUNT", max_inline_count)
    monkeypatch.setattr(visit_runner, "_PAGE_BATCH_SIZE", 1)
    random = np.random.default_rng(0)

    def create_child(parent, magnitude=3):
        indices = np.arange(count_blocks(MODEL.parameter_count))[:: -3 * BLOCKS_PER_PAGE][::-1]
        deltas = random.integers(-3, 4, count_block_values(indices, MODEL.parameter_count))
        deltas[0] = magnitude
        return apply_update(parent, Update(deltas, parent.grid_step, indices))

    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            first = create_child(INITIAL_WEIGHTS)
            second, wide = create_child(first), create_child(first, 40_000)
            cases = [
                ([INITIAL_WEIGHTS], first),
                ([], second),
                ([INITIAL_WEIGHTS, first], second),
                ([INITIAL_WEIGHTS], second),
                ([second], second),
                ([first], wide),
            ]
            for index, (preloaded, weights) in enumerate(cases):
                trainer.prepare(SETTINGS, 0)
                for item in preloaded:
                    trainer.preload_weights(item)
                    await asyncio.sleep(0.05 * (index % 2))
                await train_and_replay(trainer, weights)

    asyncio.run(run())


def test_visit_replays_after_preloaded_pages_of_its_own_or_of_other_weights(fork_server):
    random, grid_step = np.random.default_rng(0), INITIAL_WEIGHTS.grid_step

    def decode_child(magnitude=3, grid_step=grid_step):
        deltas = random.integers(-magnitude, magnitude, BLOCK_LENGTH)
        update = Update(deltas, grid_step, np.array([BLOCKS_PER_PAGE * random.integers(3)]))
        decoder = UpdateDecoder(INITIAL_WEIGHTS)
        decoder.feed_bytes(encode_update(INITIAL_WEIGHTS, update)[1])
        changed = decoder.take_changed_pages()
        assert changed.pages and not decoder.take_changed_pages().pages
        return changed, decoder.get_result()

    async def run():
        children = [decode_child(), decode_child(40_000), decode_child(grid_step=grid_step / 2)]
        async with start_trainer(fork_server.create_config()) as trainer:
            for changed, weights in [*children, (children[0][0], INITIAL_WEIGHTS)]:
                trainer.prepare(SETTINGS, 0)
                trainer.preload_weights(INITIAL_WEIGHTS)
                await wait_until(lambda: not trainer._runner.is_memory_busy, TIMEOUT_S)
                trainer.preload_pages(changed)
                await train_and_replay(trainer, weights)

    asyncio.run(run())


def test_deadline_returns_the_completed_steps(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config(min_visit_s=8.0)) as trainer:
            visit = (await train_and_replay(trainer, INITIAL_WEIGHTS, deadline_s=3.9)).visit
            assert (visit.step_count, visit.planned_step_count) == (1, 4)
            assert visit.train_s >= 2.0
            with pytest.raises(WorkerError, match="before the first step"):
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 0.1)

    asyncio.run(run())


def test_running_visit_keeps_no_reference_to_its_weights(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config(min_visit_s=60.0)) as trainer:
            weights = Weights(INITIAL_WEIGHTS.values + 1, INITIAL_WEIGHTS.grid_step)
            reference = weakref.ref(weights.pages[0])
            trainer.start_visit(weights, SETTINGS, 0, 0, TIMEOUT_S, lambda result: None)
            del weights
            assert trainer._runner.visit.is_sent and reference() is None

    asyncio.run(run())


def test_visit_after_a_cancellation_is_correct(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config(min_visit_s=0.1)) as trainer:
            other = Weights(INITIAL_WEIGHTS.values + 1, INITIAL_WEIGHTS.grid_step)
            for delay_s in (None, 0, 0.001, 0.02, 0.09, 0.1):
                task = asyncio.create_task(trainer.train(other, SETTINGS, 5, 99, TIMEOUT_S))
                if delay_s is not None:
                    await asyncio.sleep(delay_s)
                task.cancel()
                await train_and_replay(trainer, INITIAL_WEIGHTS)

    asyncio.run(run())


@pytest.mark.parametrize("fault", ["kill", "suspend"])
def test_dead_or_hung_worker_fails_the_visit_and_is_replaced(fork_server, monkeypatch, fault):
    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            (worker,) = fork_server.list_workers()
            getattr(worker, fault)()
            with monkeypatch.context() as patch, pytest.raises(WorkerError):
                patch.setattr(trainer_client, "DEADLINE_GRACE_S", 0.1)
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, 0.2)
            assert not trainer.is_ready and trainer.error
            await wait_until(lambda: trainer.is_ready and not worker.is_running())
            assert trainer.error is None
            await train_and_replay(trainer, INITIAL_WEIGHTS)

    asyncio.run(run())


def test_stopped_worker_fails_its_visit_before_the_deadline_and_is_replaced(
    fork_server, monkeypatch
):
    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            (worker,) = fork_server.list_workers()
            worker.suspend()
            with monkeypatch.context() as patch, pytest.raises(WorkerError, match="no CPU time"):
                patch.setattr(load_watchdog, "CHECK_INTERVAL_S", 0.05)
                patch.setattr(load_watchdog, "STALL_TIMEOUT_S", 0.2)
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)
            await wait_until(lambda: trainer.is_ready and not worker.is_running())
            await train_and_replay(trainer, INITIAL_WEIGHTS)

    asyncio.run(run())


def test_worker_that_idles_after_its_visit_is_not_killed(fork_server, monkeypatch):
    async def run():
        has_stalled = asyncio.Event()

        async def wait_for_stall(*_):
            return await has_stalled.wait()

        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            monkeypatch.setattr(connection, "wait_for_visit_failure", wait_for_stall)
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            (worker,) = fork_server.list_workers()
            has_stalled.set()
            await asyncio.sleep(0)
            has_stalled.clear()
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            assert fork_server.list_workers() == [worker]

    asyncio.run(run())


def test_diverged_visit_is_refused_and_the_worker_survives(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            diverged = replace(SETTINGS, learning_rate=1e30)
            with pytest.raises(WorkerError, match=r"not finite|nan"):
                await trainer.train(Weights(INITIAL_WEIGHTS.values + 1, 1e30), diverged, 0, 0, 99)
            assert trainer.is_ready
            await train_and_replay(trainer, INITIAL_WEIGHTS)

    asyncio.run(run())


def test_worker_out_of_memory_fails_the_visit_and_is_replaced(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            await fork_server.wait_for_worker_count(0)
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            (worker,) = fork_server.list_workers()
            limit = worker.memory_info().vms + (64 << 20)
            worker.rlimit(psutil.RLIMIT_AS, (limit, limit))
            oversized = replace(SETTINGS, batch_size=1024, sequence_length=512)
            with pytest.raises(WorkerError, match="out of memory"):
                await trainer.train(INITIAL_WEIGHTS, oversized, 0, 0, TIMEOUT_S)
            await wait_until(lambda: trainer.is_ready and not worker.is_running())
            await train_and_replay(trainer, INITIAL_WEIGHTS)

    asyncio.run(run())


def test_idle_trainer_releases_its_forked_worker_and_stays_ready(fork_server, monkeypatch):
    async def run():
        async with start_trainer(fork_server.create_config()) as trainer:
            await train_and_replay(trainer, INITIAL_WEIGHTS)
            await fork_server.wait_for_worker_count(0)
            assert trainer.is_ready
            await train_and_replay(trainer, INITIAL_WEIGHTS)

    monkeypatch.setattr(trainer_client, "IDLE_TIMEOUT_S", 0.05)
    asyncio.run(run())


def test_released_trainer_serves_another_node_unless_it_has_read_real_notes(
    fork_server, monkeypatch, tmp_path
):
    (tmp_path / "notes.csv").write_text(
        "mrn,text\n" + "".join(f"p{index},cough on day {index}\n" for index in range(2000))
    )
    run_command("data", "prepare", tmp_path / "notes.csv", "--output", tmp_path / "notes")
    synthetic_config = fork_server.create_config()
    real_config = replace(synthetic_config, notes=NotesConfig(directory=str(tmp_path / "notes")))

    async def train_and_release(trainer, has_synthetic_notes):
        if has_synthetic_notes:
            await train_and_replay(trainer, INITIAL_WEIGHTS)
        else:
            await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)
        worker = psutil.Process(trainer._runner.connection._process_id)
        await wait_until(lambda: trainer._runner is None)
        if has_synthetic_notes:
            await wait_until(lambda: "parallax-weights" not in str(worker.memory_maps()))
            await wait_until(lambda: worker.status() == psutil.STATUS_SLEEPING)
        return worker

    async def run():
        async with start_trainer(synthetic_config) as first, start_trainer(real_config) as second:
            await fork_server.wait_for_worker_count(0)
            worker = await train_and_release(first, True)
            assert await train_and_release(first, True) == worker
            assert await train_and_release(second, False) == worker
            assert await train_and_release(first, True) != worker

    monkeypatch.setattr(trainer_client, "IDLE_TIMEOUT_S", 0.05)
    asyncio.run(run())


def test_fork_server_with_another_model_is_refused(fork_server):
    async def run():
        async with start_trainer(fork_server.create_config(), replace(MODEL, seed=7)) as trainer:
            assert not trainer.is_ready and "another model" in trainer.error

    asyncio.run(run())


def test_trainer_waits_for_its_fork_server_and_workers_die_with_it(tmp_path):
    socket_path = tmp_path / "late.sock"
    config = NodeConfig("site", NOTES, worker=WorkerConfig(fork_server_socket=str(socket_path)))

    def has_exited(process):
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    async def run():
        async with start_trainer(config) as trainer:
            assert not trainer.is_ready and str(socket_path) in trainer.error
            server = ForkServer(socket_path)
            try:
                assert socket_path.stat().st_mode & 0o077 == 0
                await wait_until(lambda: trainer.is_ready)
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)
                workers = server.list_workers()
                server.process.kill()
                await wait_until(lambda: not trainer.is_ready and all(map(has_exited, workers)))
            finally:
                server.stop()

    asyncio.run(run())


def test_deltas_that_are_reported_during_rounding_are_those_of_the_update():
    model, reports = create_tiny_model_spec(4.5), []
    weights = create_initial_weights(model, SETTINGS)
    settings = replace(SETTINGS, steps_per_visit=1)

    def report_deltas(update, ready_count):
        reports.append(update.deltas[:ready_count].copy())

    async def run():
        async with start_trainer(NodeConfig("site", NOTES), model) as trainer:
            results = asyncio.Queue()
            trainer.start_visit(weights, settings, 0, 0, 99, results.put_nowait, report_deltas)
            return (await results.get()).update

    update = asyncio.run(run())
    assert apply_update(weights, update) == replay_visit(weights, model, settings, NOTES, 0, 0, 1)
    assert [len(deltas) for deltas in reports] == [CHUNK_LENGTH, 2 * CHUNK_LENGTH]
    assert all(np.array_equal(deltas, update.deltas[: len(deltas)]) for deltas in reports)


def test_cpu_trainer_lowers_its_priority_under_lookahead():
    def list_niceness(pid):
        return {os.getpriority(os.PRIO_PROCESS, item.id) for item in psutil.Process(pid).threads()}

    async def run():
        known = set(psutil.Process().children())
        async with start_trainer(NodeConfig("site", NOTES)) as trainer:
            (worker,) = set(psutil.Process().children()) - known
            for age, increment in ((0, 0), (3, EARLY_VISIT_NICENESS), (3, EARLY_VISIT_NICENESS)):
                results = asyncio.Queue()
                trainer.start_visit(
                    INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S, results.put_nowait, age=age
                )
                assert (await results.get()).visit.step_count
                assert list_niceness(worker.pid) == {min(19, os.nice(0) + increment)}

    asyncio.run(run())
