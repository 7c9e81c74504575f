"""A diff that is sent again on another path can be split at other offsets."""

from parallax_walk.engine.log.messages import StagedChunk
from parallax_walk.protocol.records import compute_hash
from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation


@expect_failure("the chunks of two transfers of one diff share an assembly")
def test_complete_transfer_replaces_a_partial_one_with_other_chunks():
    pool, blob = ScriptedSimulation(5).hosts[0].engine.diff_pool, bytes(range(60))
    diff_hash, data = compute_hash(blob), memoryview(blob)
    for index, count, piece in ((0, 3, data[:20]), (0, 2, data[:30]), (1, 2, data[30:])):
        pool._receive_chunk(1, StagedChunk(diff_hash, index, count, False, piece))
    check_known_bug(pool.get_diff(diff_hash) is not None)
