"""Which manifest a node with a new key may offer before it has caught up."""

from types import SimpleNamespace

import pytest

from parallax_walk.admin.changes import append_public_key
from parallax_walk.node.main import _get_pushed_serial
from tests.admin.consortia import create_consortium


def create_site(manifest, anchor, reachable):
    return SimpleNamespace(
        context=SimpleNamespace(
            manifest=manifest,
            topology=SimpleNamespace(get_view=lambda: SimpleNamespace(reachable=reachable)),
        ),
        replica=SimpleNamespace(anchor=anchor, is_caught_up=False),
    )


@pytest.mark.parametrize(("reachable", "expected_serial"), [({1}, 0), ({1, 2}, 0), ({0, 1}, 2)])
def test_link_to_an_original_key_shows_the_push(tmp_path, reachable, expected_serial):
    authority = create_consortium(tmp_path, site_count=5)
    manifest = authority.load_manifest()
    for index in (1, 2):
        manifest = append_public_key(manifest, f"s{index}", bytes([index]) * 32)
    site = create_site(authority.sign_successor(manifest), manifest.genesis, reachable)
    assert _get_pushed_serial(site) == expected_serial
