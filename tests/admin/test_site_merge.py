"""`reconcile` merges the description of a site field by field."""

from parallax_walk.admin import changes
from parallax_walk.admin.reconciliation import sign_reconciliation


def test_new_address_survives_another_change_of_the_same_site(authorities):
    authority, copy = authorities
    first = authority.load_manifest()
    authority.sign_successor(changes.update_site(first, "s1", uplink_mbit_s=55.0, region="own"))
    other = changes.update_site(first, "s1", address="moved.example:7400", region="other")
    merged, warnings = sign_reconciliation(authority, [copy.sign_successor(other)])
    site = merged.sites[1]
    assert (site.address, site.uplink_mbit_s, site.region) == ("moved.example:7400", 55.0, "own")
    assert any("describes s1 differently" in warning for warning in warnings)
