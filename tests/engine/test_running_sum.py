"""How little an acceptor computes while others wait for its weights, on a simulated clock."""

from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.checkpoints import cohorts, logged_weights
from parallax_walk.engine.checkpoints.distributor import Distributor
from parallax_walk.engine.weights.cache import CachedWeights
from parallax_walk.engine.weights.files import MAX_DIFF_CHAIN_LENGTH
from parallax_walk.testbed.scenario import create_scenario
from tests.engine.test_checkpoints import RecordedSimulation


def create_simulation(monkeypatch):
    monkeypatch.setattr(cohorts, "MAX_TAIL_DEPTH", 0)
    simulation = RecordedSimulation(monkeypatch, 12, create_scenario(24, train_ms=800))
    simulation.run_updates(24)
    return simulation


def test_few_diffs_are_left_to_add_while_sites_wait(monkeypatch):
    simulation, backlogs, poll = create_simulation(monkeypatch), [], Distributor.poll

    def record_backlog(source):
        poll(source)
        logged = source._logged
        if source._waiting and logged._checkpoint and not logged._is_building:
            summed = logged._running or logged._checkpoint
            backlogs.append(logged.find_head().step - summed.record.step)

    monkeypatch.setattr(Distributor, "poll", record_backlog)
    simulation.run_updates(96)
    assert len(backlogs) >= 96 and max(backlogs) < logged_weights.ADDITION_BATCH_SIZE
    assert not simulation.event_counts["weights_rejected"]


def test_damaged_running_sum_reaches_no_site(monkeypatch):
    simulation = create_simulation(monkeypatch)
    sources = [host.engine._distributor._logged for host in simulation.hosts.values()]
    assert simulation.loop.run_until(lambda: any(item._running for item in sources), 10)
    for item in filter(lambda item: item._running, sources):
        item._running.total._sums[:] += 100
    # This checks the weights of each visit.
    simulation.run_updates(72)
    assert simulation.event_counts["weights_rejected"]


def test_checkpoint_does_not_wait_for_a_commit_while_the_log_needs_a_snapshot(monkeypatch):
    simulation = create_simulation(monkeypatch)
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    log, logged, snapshots = engine.diff_log, engine._distributor._logged, []
    monkeypatch.setattr(type(log), "is_checkpoint_due", True)
    monkeypatch.setattr(
        log,
        "store_checkpoint",
        lambda entry: snapshots.append((entry.weights_hash, engine.replica.anchor.slot)),
    )
    assert simulation.loop.run_until(lambda: logged.find_head() != engine.replica.anchor, 10)
    simulation.run_updates(12)
    assert snapshots
    for weights_hash, slot in snapshots:
        assert weights_hash in {x.weights_hash for x in simulation.checker.chosen[: slot + 1]}


def find_long_log(simulation):
    """Return an acceptor's weight store and a long lineage in it, with nothing in memory."""
    weights = simulation.hosts[simulation.list_acceptors()[0]].engine.weights

    def get_lineage():
        return weights.files.get_lineage(simulation.checker.chosen[-1].weights_hash)

    assert simulation.loop.run_until(lambda: len(get_lineage()) > MAX_DIFF_CHAIN_LENGTH + 1, 20)
    weights._cache._entries.clear()
    return weights, get_lineage()


def load_weights(simulation, weights, weights_hash):
    results = []
    weights.load(weights_hash, results.append)
    assert simulation.loop.run_until(lambda: results, 5)
    return results[0]


def test_long_log_is_replayed_from_weights_in_memory(monkeypatch):
    simulation = create_simulation(monkeypatch)
    weights, lineage = find_long_log(simulation)
    base = simulation.checker.history._weights[lineage[3]].match_hash(lineage[3])
    weights.add(CachedWeights(base))
    monkeypatch.setattr(weights.files, "_load_from_snapshot", None)
    assert load_weights(simulation, weights, lineage[0]).weights_hash == lineage[0]


def test_damaged_weights_in_memory_condemn_no_file(monkeypatch):
    simulation = create_simulation(monkeypatch)
    weights, lineage = find_long_log(simulation)
    damaged = Weights(simulation.checker.history._weights[lineage[3]].values + 1)
    damaged.weights_hash = lineage[3]
    weights.add(CachedWeights(damaged))
    assert load_weights(simulation, weights, lineage[0]).weights_hash == lineage[0]
    assert not simulation.event_counts["weights_unreadable"]
