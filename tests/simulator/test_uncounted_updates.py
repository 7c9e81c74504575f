"""A recovery from weights that are newer than every record does not know who trained them."""

from functools import partial

from parallax_walk.engine.consensus.witnessed_view import create_witnessed_view
from parallax_walk.node.provenance import Provenance
from parallax_walk.serving.model_card import render_card
from parallax_walk.walk.state import decode_walk_state, get_data_position
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_surviving_weights import RARE_VERSIONS, restore_all_sites


def recover_from_newer_weights(simulation):
    """Copy backups over all sites. Return the recovery's entry, and the number of later updates."""
    backups, count = simulation.create_backups(), simulation.checker.chosen[-1].total_update_count
    simulation.wait_for_saves(10)
    for backup, current in zip(backups, simulation.create_backups(), strict=True):
        backup.blobs |= current.blobs
    restore_all_sites(simulation, backups)
    entry = simulation.run_recover().entry
    return entry, entry.record.total_update_count - count


def create_card(simulation):
    engine = simulation.hosts[0].engine
    replica, get_manifest = engine.replica, partial(getattr, engine.context, "manifest")
    provenance = Provenance(create_witnessed_view(replica), None, get_manifest, list)
    return provenance.create_model_card(replica.state.witnessed.create_version(0), "s000")


def test_cards_state_the_updates_that_their_counts_lack_after_each_recovery():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    card = create_card(simulation)
    step_count = sum(card.training_steps_by_site.values()) // card.update_count
    assert not card.uncounted_update_count and "incomplete" not in render_card(card)
    expected_count = 0
    for _ in range(2):
        expected_count += recover_from_newer_weights(simulation)[1]
        simulation.wait_for_saves(5)
        card = create_card(simulation)
        counted_count = sum(card.training_steps_by_site.values()) // step_count
        assert card.uncounted_update_count == card.update_count - counted_count
        assert card.uncounted_update_count >= expected_count > 5
        assert f"up to {card.uncounted_update_count} updates" in render_card(card)


@expect_failure("the data positions of updates whose records were lost are used again")
def test_recovery_from_newer_weights_repeats_no_data_position():
    simulation = ScriptedSimulation(3, walk=RARE_VERSIONS)
    entry, count = recover_from_newer_weights(simulation)
    updates = [x for x in simulation.checker.saved.values() if x.step <= entry.record.update_count]
    last, walk = max(updates, key=lambda x: x.step), decode_walk_state(entry.walk_state)
    assert count > 5
    check_known_bug(get_data_position(walk, last.author) > last.visit.data_position)
