"""Which published versions a site keeps."""

import random
from itertools import pairwise

from parallax_walk.engine.versions.retention import select_retained_versions
from parallax_walk.protocol.versions import Version


def test_retention_is_bounded_and_spaced_and_sites_agree_after_merging():
    generator, step = random.Random(0), 0
    everything, retained = [Version(0, b"", 0)], [Version(0, b"", 0)]
    for _ in range(2000):
        step += generator.randint(1, 100)
        everything.append(Version(step, b"", 0))
        retained = select_retained_versions([*retained, everything[-1]], 4, {everything[1].step})
        assert len(retained) <= 13
    assert retained == select_retained_versions(everything, 4, {everything[1].step})
    steps = [item.step for item in retained]
    assert steps[:2] == [0, everything[1].step]
    assert max(b - a for a, b in pairwise(steps)) <= step / 4 + 100
