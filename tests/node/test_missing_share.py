"""A restored image whose only evidence is on a share that is not mounted at the start."""

import shutil

from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.testbed.faults.snapshots import restore_image
from tests.node.test_last_run_copies import run_node
from tests.simulator.known_violations import check_known_bug, expect_failure


@expect_failure("a missing share counts as no evidence of a restore")
def test_image_is_not_taken_for_a_reboot_while_the_share_is_missing(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    machine, share = tmp_path / "machine", tmp_path / "share"
    machine.mkdir()
    share.mkdir()
    run_node(machine)
    shutil.copytree(machine / "state", tmp_path / "image")
    run_node(machine)
    restore_image(machine / "state", tmp_path / "image")
    shutil.rmtree(tmp_path / "run")
    assert any(share.iterdir())
    share.rename(tmp_path / "unmounted")
    continuity = run_node(machine)
    assert continuity is not Continuity.CONTINUOUS
    check_known_bug(continuity is not Continuity.REBOOTED, continuity)
