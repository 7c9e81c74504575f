import asyncio

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.update import apply_update
from parallax_walk.config.notes_config import SyntheticNotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import WorkerError
from parallax_walk.waiting import wait_until
from parallax_walk.workers import trainer_client
from tests.workers.worker_setup import INITIAL_WEIGHTS, NOTES, SETTINGS, TIMEOUT_S, start_trainer

PRIVACY = PrivacySettings(epsilon=4, planned_visit_count=2, expected_batch_size=8)
PRIVATE_SETTINGS = replace(SETTINGS, steps_per_visit=1, privacy=PRIVACY)


def test_worker_is_not_ready_from_a_spent_budget_until_the_limit_is_raised(fork_server, tmp_path):
    notes = replace(NOTES, privacy_budget_file=str(tmp_path / "budget"))
    config = replace(fork_server.create_config(), notes=notes)
    results = []

    async def train_once(trainer, settings=PRIVATE_SETTINGS):
        trainer.prepare(settings, len(results))
        results.append(await trainer.train(INITIAL_WEIGHTS, settings, 0, len(results), TIMEOUT_S))
        return results[-1]

    async def run():
        async with start_trainer(config) as trainer:
            first = await train_once(trainer)
            first_weights = apply_update(INITIAL_WEIGHTS, first.update)
            second = await train_once(trainer)
            assert 0.4 < trainer.contribution.spent_share <= 1
        assert first_weights != apply_update(INITIAL_WEIGHTS, second.update)
        assert (first.visit.loss, first.visit.held_out_loss) == (None, None)
        async with start_trainer(config) as trainer:
            with pytest.raises(WorkerError, match="budget is spent"):
                for _ in range(3):
                    await train_once(trainer)
            trainer.update_settings(replace(PRIVATE_SETTINGS, learning_rate=0.1))
            assert not trainer.is_ready
            assert "budget is spent" in trainer.error
            # New patients arrive during a visit, whose refusal is then obsolete.
            trainer.clear_refusal()
            asyncio.get_running_loop().call_soon(trainer.clear_refusal)
            for is_obsolete in (True, False):
                with pytest.raises(WorkerError, match="budget is spent"):
                    await train_once(trainer)
                assert trainer.is_ready == is_obsolete
            raised = replace(PRIVATE_SETTINGS, privacy=replace(PRIVACY, epsilon=8))
            trainer.update_settings(raised)
            assert (trainer.is_ready, trainer.error) == (True, None)
            with pytest.raises(WorkerError, match="budget is spent"):
                await train_once(trainer)
            assert trainer.is_ready
            await train_once(trainer, raised)
            assert 4 < trainer.contribution.epsilon <= 8

    asyncio.run(run())


def test_site_with_one_note_and_no_privacy_leaves_the_route_for_a_while(fork_server, monkeypatch):
    monkeypatch.setattr(trainer_client, "NOTE_RETRY_S", 0.5)
    notes = replace(NOTES, synthetic=SyntheticNotesConfig(1, 1))

    async def run():
        async with start_trainer(replace(fork_server.create_config(), notes=notes)) as trainer:
            with pytest.raises(WorkerError, match="skips its visits, because the site has few"):
                await trainer.train(INITIAL_WEIGHTS, SETTINGS, 0, 0, TIMEOUT_S)
            assert not trainer.is_ready and trainer.contribution.step_scale == 0
            await wait_until(lambda: trainer.is_ready)
            assert "skips its visits" in trainer.error

    asyncio.run(run())


def test_private_visit_omits_the_held_out_loss_of_an_earlier_plain_visit(fork_server, tmp_path):
    notes = replace(NOTES, privacy_budget_file=str(tmp_path / "budget"))

    async def run():
        async with start_trainer(replace(fork_server.create_config(), notes=notes)) as trainer:
            return [
                (await trainer.train(INITIAL_WEIGHTS, settings, 0, 0, TIMEOUT_S)).visit
                for settings in (SETTINGS, SETTINGS, PRIVATE_SETTINGS)
            ]

    assert [visit.held_out_loss is None for visit in asyncio.run(run())] == [True, False, True]
