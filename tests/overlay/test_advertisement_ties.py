"""Advertisements that differ only in their content."""

from msgspec.structs import replace

from parallax_walk.overlay.topology import Topology
from tests.simulator.scripted import ScriptedSimulation


def test_advertisements_of_equal_sequence_converge():
    source = ScriptedSimulation(3).hosts[2].engine.context.topology
    copies = [replace(source.advertisements[2], is_trainable=flag) for flag in (False, True)]
    first, second = (Topology(site, source.static_view) for site in range(2))
    first.merge(copies[0])
    second.merge(copies[1])
    assert first.digest != second.digest
    assert first.merge(copies[1]) != second.merge(copies[0])
    assert (first.advertisements, first.digest) == (second.advertisements, second.digest)
