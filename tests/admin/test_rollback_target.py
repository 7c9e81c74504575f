"""What `push` advises if the node does not list the target of a rollback."""

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import order_rollback
from parallax_walk.admin.distribution import check_rollback_target
from parallax_walk.errors import ConfigurationError
from tests.simulator.scripted import ScriptedSimulation


def test_unlisted_target_advises_a_recovery_before_a_cancellation():
    manifest = ScriptedSimulation(3).manifest
    ordered = order_rollback(manifest, replace(manifest.genesis.published, step=25))
    with pytest.raises(ConfigurationError, match=r"restored.*parallax recover.*rollback --cancel"):
        check_rollback_target(manifest, ordered, [])
