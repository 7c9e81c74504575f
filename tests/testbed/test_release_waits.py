"""The release check bounds every wait for the token, whatever a site's status says."""

from collections import defaultdict

import pytest

from benchmarks.faults.release_check.checker import check_waits

SITE_IDS = ["a", "b", "c", "d", "e"]


@pytest.mark.parametrize("has_last_turn", [False, True])
@pytest.mark.parametrize(
    ("round_count", "faulty_sites", "is_violation"),
    [(4, [], False), (6, [], True), (6, ["b"], True), (250, ["a"], False), (270, ["a"], True)],
)
def test_wait_needs_an_injected_fault_and_has_a_bound(
    round_count, faulty_sites, is_violation, has_last_turn
):
    authors = ["a", *SITE_IDS[1:] * round_count, *["a"] * has_last_turn]
    history = defaultdict(list)
    for slot, author in enumerate(authors, 1):
        history["row"].append({"slot": slot, "kind": "update", "author": author})
        history["log.proposed"].append({"slot": slot, "time": slot})
    history["end"] = [{"site_ids": SITE_IDS}]
    history["fault"], history["wait"] = [{"time": 1.5, "sites": faulty_sites}], [{"time": 3}]
    history["log.link_up"] = [{"site": a, "neighbor": b} for a in SITE_IDS for b in SITE_IDS]
    status = {"site_id": "a", "time": 5, "trainer_error": "off the route", "is_storage_slow": True}
    history["status"] = [status]
    assert [site for _, (_, site, _) in check_waits(history)] == ["a"] * is_violation
