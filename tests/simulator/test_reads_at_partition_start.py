"""Reads without `min_step` on the majority's side of a partition that has just begun."""

from functools import partial

import pytest

from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

MAX_LATENCY_S = 2.0
LATENCY_BUG = expect_failure("reads take about 5 s after a quorum of acceptors is cut off")


@pytest.mark.parametrize("cut_off_count", [1, pytest.param(5, marks=LATENCY_BUG)])
def test_majority_answers_reads_promptly(cut_off_count):
    simulation = ScriptedSimulation(20, link_offsets=(1, 3, 7))
    loop, latencies_s = simulation.loop, []

    def record_latency(sent_at):
        latencies_s.append(loop.now - sent_at)

    loop.run_for(3)
    cut_off_sites = simulation.list_acceptors()[:cut_off_count]
    simulation.set_isolated(cut_off_sites, True)
    sites = simulation.list_others(cut_off_sites)
    for _ in range(6):
        for site in sites:
            simulation.send_read(site, None, partial(record_latency, loop.now))
        loop.run_for(0.5)
    loop.run_for(MAX_LATENCY_S)
    prompt_count = sum(latency_s <= MAX_LATENCY_S for latency_s in latencies_s)
    simulation.wait_for_saves(3)
    check_known_bug(prompt_count == 6 * len(sites), f"{prompt_count} of {6 * len(sites)} reads")
