"""Nodes that name the same path in `notes.privacy_budget_copies`."""

import shutil
import time

import pytest

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import StorageError
from parallax_walk.training.privacy.budget import STATE_COPY_NAME, add_budget_copies, open_budget
from parallax_walk.training.privacy.history import Mechanism

SETTINGS, STEP = PrivacySettings(), Mechanism("training", 5.0, 1.0)


def open_site(directory, file_name, enrolment_id, copy_name="copy"):
    config = NotesConfig(
        privacy_budget_file=str(directory / file_name),
        privacy_budget_copies=(str(directory / copy_name),),
        enrolment_id=enrolment_id,
    )
    return open_budget(config)


def charge_step(budget):
    """Return the number of steps that the files then have."""
    with budget.files.edit_history() as history:
        history.verified_run_id = history.start_run(time.time())
    budget.charge_release(STEP, SETTINGS)
    return sum(budget.files.read_history().charges.values())


@pytest.mark.parametrize("second_id", ["b@1", "a@2"])
def test_another_nodes_copy_is_refused_and_costs_nothing(tmp_path, second_id):
    first, second = open_site(tmp_path, "a", "a@1"), open_site(tmp_path, "b", second_id)
    assert charge_step(first) == 1
    for call in (charge_step, lambda budget: budget.read_status(SETTINGS)):
        with pytest.raises(StorageError, match="privacy budget of a@1; give each node its own"):
            call(second)
    assert charge_step(first) == 2
    assert charge_step(open_site(tmp_path, "b", second_id, "other copy")) == 1


def test_only_the_copies_that_a_node_adds_have_no_owner(tmp_path, monkeypatch):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    budgets = []
    for site_id in "ab":
        (directory := tmp_path / site_id).mkdir()
        copies = (str(tmp_path / STATE_COPY_NAME),)
        notes = NotesConfig(None, None, str(directory / "budget"), copies)
        config = NodeConfig(site_id, notes, state_directory=str(directory))
        budgets.append(open_budget(add_budget_copies(config, b"genesis").notes))
    assert charge_step(budgets[0]) == 1
    with pytest.raises(StorageError, match="privacy budget of a@"):
        charge_step(budgets[1])
    assert list(tmp_path.rglob("*.enrolments")) == [tmp_path / f"{STATE_COPY_NAME}.enrolments"]


def test_restored_file_takes_its_copy_into_a_new_enrolment(tmp_path):
    charge_step(first := open_site(tmp_path, "a", "a@1"))
    shutil.copy(tmp_path / "a", tmp_path / "restored")
    charge_step(first)
    assert charge_step(open_site(tmp_path, "restored", "renamed@2")) == 3
    with pytest.raises(StorageError, match="privacy budget of renamed@2"):
        charge_step(first)


def test_budget_file_returns_to_an_earlier_enrolment(tmp_path):
    budgets = [open_site(tmp_path, "a", enrolment_id) for enrolment_id in ("a@1", "a@2", "a@1")]
    assert list(map(charge_step, budgets)) == [1, 2, 3]


def test_lost_file_is_rebuilt_by_its_owner_or_after_the_stated_remedy(tmp_path):
    for expected_count in (1, 2):
        assert charge_step(open_site(tmp_path, "a", "a@1")) == expected_count
        (tmp_path / "a").unlink()
    successor = open_site(tmp_path, "a", "renamed@2")
    with pytest.raises(StorageError, match=r"delete .*copy\.enrolments"):
        charge_step(successor)
    (tmp_path / "copy.enrolments").unlink()
    assert charge_step(successor) == 3
