"""The text of `parallax status`."""

from parallax_walk.cli.status import format_status
from tests.serving.fakes import FakeBackend


def test_route_of_several_rounds_names_each_next_site_once():
    backend = FakeBackend()
    backend.status_changes = {"holder": "a", "route": ["a", "c", "a", "c", "a", "c", "b"]}
    assert "next sites      c, b\n" in format_status(backend.get_status())
