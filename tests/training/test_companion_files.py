"""Two budget files whose names differ only after the last dot stay two budgets."""

import pytest

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.storage.companion_files import claim_companion_names, get_companion_path
from parallax_walk.storage.spending_file import create_spending_file
from parallax_walk.training.privacy.budget import add_budget_copies, open_budget
from tests.training.test_shared_spending import MAX_STEP_COUNT, charge_steps, witness_enrolments


@pytest.mark.parametrize("names", [("budget.a", "budget.b"), ("budget.sqlite", "budget")])
@pytest.mark.parametrize("is_claimed", [False, True])
def test_both_files_together_stay_within_the_limit(tmp_path, monkeypatch, names, is_claimed):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    (directory := tmp_path / "notes").mkdir()
    create_spending_file(directory, None)
    budgets = []
    for name in names:
        if is_claimed:
            claim_companion_names(tmp_path / name)
        notes = NotesConfig(str(directory), privacy_budget_file=str(tmp_path / name))
        config = NodeConfig("site", notes, state_directory=str(tmp_path / "state"))
        budgets.append(open_budget(add_budget_copies(config, name[::-1].encode()).notes))
    witness_enrolments(*budgets)
    counts = [charge_steps(budget, 1) for budget in budgets * MAX_STEP_COUNT]
    assert sum(counts) == MAX_STEP_COUNT


@pytest.mark.parametrize("other_name", ["budget.b", "budget", "budget.sqlite"])
def test_first_file_keeps_the_names_of_earlier_releases(tmp_path, other_name):
    first, second = tmp_path / "budget.db", tmp_path / other_name
    expected = tmp_path / "budget.enrolment.toml"
    assert get_companion_path(first, ".enrolment.toml") == expected
    for path in (first, second, first):
        claim_companion_names(path)
    assert get_companion_path(first, ".enrolment.toml") == expected
    assert get_companion_path(second, ".enrolment.toml") != expected


def test_budget_files_that_were_renamed_together_stay_together(tmp_path):
    claim_companion_names(tmp_path / "budget.sqlite")
    (tmp_path / "budget.owner").rename(tmp_path / "task.owner")
    claim_companion_names(path := tmp_path / "task.sqlite")
    assert get_companion_path(path, ".declaration") == tmp_path / "task.declaration"
    assert ".own." in get_companion_path(tmp_path / "task.other", ".declaration").name


def test_second_budget_file_keeps_its_companions_when_it_is_renamed(tmp_path):
    claim_companion_names(tmp_path / "budget.a")
    (marker := get_companion_path(tmp_path / "budget.b", ".declaration")).touch()
    expected = marker.rename(tmp_path / marker.name.replace("budget", "other"))
    claim_companion_names(path := tmp_path / "other.b")
    assert get_companion_path(path, ".declaration") == expected
