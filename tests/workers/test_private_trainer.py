import asyncio

from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.waiting import wait_until
from tests.workers.worker_setup import (
    INITIAL_WEIGHTS,
    NOTES,
    SETTINGS,
    TIMEOUT_S,
    start_trainer,
)

PRIVATE_SETTINGS = replace(SETTINGS, privacy=PrivacySettings(enabled=True, epsilon=100))


def test_preparing_the_next_visit_does_not_cancel_the_loss_report(fork_server, tmp_path):
    budget_file = tmp_path / "budget"
    notes = replace(NOTES, privacy_budget_file=str(budget_file))
    config = replace(fork_server.create_config(), notes=notes)

    async def run():
        async with start_trainer(config) as trainer:
            await trainer.train(INITIAL_WEIGHTS, PRIVATE_SETTINGS, 0, 0, TIMEOUT_S)

            def is_report_charged():
                # Repeating the call also keeps the forked worker from being released.
                trainer.prepare(PRIVATE_SETTINGS, 4)
                return PrivacyBudget(budget_file).get_epsilon("held_out", 1e-7) > 0

            await wait_until(is_report_charged)
            return await trainer.train(INITIAL_WEIGHTS, PRIVATE_SETTINGS, 1, 4, TIMEOUT_S)

    assert asyncio.run(run()).visit.held_out_loss is not None
