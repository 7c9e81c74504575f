import collections
import itertools
import random

import pytest

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.shuffle import permute_index
from parallax_walk.notes.synthetic_vocabulary import SPECIALTIES


def open_synthetic(seed=1, note_count=1000, **options):
    return open_notes(NotesConfig(synthetic=SyntheticNotesConfig(seed, note_count, **options)))


def count_specialties(dataset):
    notes = [dataset.get_training_note(position) for position in range(200)]
    return collections.Counter(
        specialty.name for note in notes for specialty in SPECIALTIES if specialty.name in note
    )


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5, 17, 256, 1000])
def test_shuffle_is_a_permutation(count):
    assert sorted(permute_index(index, count, 7) for index in range(count)) == list(range(count))


def test_each_epoch_has_the_same_notes_in_a_new_order():
    dataset = open_synthetic(note_count=50)
    first, second = (
        [dataset.get_training_note(start + offset) for offset in range(50)] for start in (0, 50)
    )
    assert first != second
    assert sorted(first) == sorted(second)


def test_notes_depend_only_on_the_config_and_position():
    first, second, other = (open_synthetic(seed, note_count=10**12) for seed in (1, 1, 2))
    assert first.get_training_note(10**15) == second.get_training_note(10**15)
    assert first.get_training_note(0) != other.get_training_note(0)
    assert first.get_training_note(0) != first.get_held_out_note(0)


def test_marker_is_in_every_note():
    dataset = open_synthetic(marker="MARKER-{1}")
    for position in range(50):
        assert "MARKER-{1}" in dataset.get_training_note(position)
        assert "MARKER-{1}" in dataset.get_held_out_note(position)


def test_skew_alpha_controls_the_specialty_distribution():
    assert max(count_specialties(open_synthetic(skew_alpha=1e-6)).values()) == 200
    assert max(count_specialties(open_synthetic(skew_alpha=100)).values()) < 40


def test_sites_of_a_topic_region_share_their_main_specialty():
    def find_main_specialties(**options):
        datasets = (open_synthetic(seed, skew_alpha=0.001, **options) for seed in range(8))
        return {count_specialties(dataset).most_common(1)[0][0] for dataset in datasets}

    assert len(find_main_specialties(topic_region="north")) == 1
    assert len(find_main_specialties()) > 2


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (NotesConfig(), "exactly one"),
        (NotesConfig("notes", SyntheticNotesConfig(1, 1)), "exactly one"),
        (NotesConfig(synthetic=SyntheticNotesConfig(1, 0)), "note_count=0"),
        (NotesConfig("missing-directory"), "parallax data prepare"),
    ],
)
def test_invalid_config_is_refused(config, message):
    with pytest.raises(ConfigurationError, match=message):
        open_notes(config)


def test_units_partition_the_notes_and_are_sampled_up_to_the_limit():
    config = SyntheticNotesConfig(1, 25, notes_per_patient=10)
    dataset, generator = open_notes(NotesConfig(synthetic=config)), random.Random(0)
    assert dataset.training_unit_count == 3
    units = [dataset.read_unit_notes("training", index, 10, generator) for index in range(3)]
    assert list(map(len, units)) == [10, 10, 5]
    assert sorted(itertools.chain(*units)) == sorted(map(dataset.get_training_note, range(25)))
    samples = [dataset.read_unit_notes("training", 0, 2, generator) for _ in range(100)]
    assert {len(sample) for sample in samples} == {2}
    assert set(itertools.chain(*samples)) == set(units[0])
