"""Every accepted order, batching and repetition of a history gives the same store.

`python -m tests.notes.test_deliveries 500` checks more seeds.
"""

import itertools
import os
import random
import sqlite3
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import pytest

from parallax_walk.notes.changes import Action, encode_number_version
from parallax_walk.notes.merge.options import MergeOptions
from parallax_walk.notes.merge.rule import Changes, Head, merge_changes
from parallax_walk.notes.prepare import StoreOptions, prepare_notes
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.removal import remove_notes
from parallax_walk.notes.store.sources import MovedNotes
from tests.notes.note_files import build_document, encode_json_lines, encode_rows
from tests.notes.note_rows import HEADER, VOID

SEED_COUNT, RANDOM_DELIVERY_COUNT = 12, 3
NUMBERS, POLICIES = "ABCDE", (MovedNotes.ASK, MovedNotes.MERGE, MovedNotes.REFILE)


class Event(NamedTuple):
    """A version of a note, or with `key` None a version of a Patient, who is linked to `value`."""

    key: int | None
    number: str
    value: str | None
    day: int


def create_history(generator, kind, length):
    events, latest = [], {}
    for day in range(1, length + 1):
        key, number, draw = generator.randrange(4), generator.choice(NUMBERS), generator.random()
        event = latest.get(key, Event(key, number, None, day))._replace(day=day)
        if kind == "fhir" and generator.random() < 0.25:
            event = Event(None, number, generator.choice([None, *NUMBERS.replace(number, "")]), day)
        elif event.value is None or draw < 0.35:
            event = event._replace(value=f"text {key} {generator.randrange(3)}")
        else:
            event = event._replace(number=number) if draw < 0.8 else event._replace(value=None)
        events.append(event)
        latest[event.key] = event
    return events


def encode_event(event, kind):
    time = f"2026-01-{event.day:02}T10:00:00Z"
    if kind == "table":
        return event.number, event.key, event.value, "final" if event.value else VOID, time
    fields = {"id": str(event.key), "meta": {"lastUpdated": time}}
    if event.key is None:
        link = {"type": "replaced-by", "other": {"reference": f"Patient/{event.value}"}}
        return fields | {
            "resourceType": "Patient",
            "id": event.number,
            "link": [link] * bool(event.value),
        }
    fields |= {"subject": {"reference": f"Patient/{event.number}"}}
    return build_document(event.value or "", status="current" if event.value else VOID, **fields)


def import_events(directory, events, kind, policy):
    records = [encode_event(event, kind) for event in events]
    path = directory / ("a.csv" if kind == "table" else "a.ndjson")
    path.write_bytes(
        encode_rows(HEADER, *records) if kind == "table" else encode_json_lines(records)
    )
    roles = ReadOptions(status_column="state", version_column="changed")
    options = StoreOptions(0, merge=MergeOptions(trusts_note_ids=True, moved_notes=policy))
    error = prepare_notes([path], directory / "out", roles, options).error
    assert error is None or (policy == MovedNotes.ASK and "--moved-notes" in error), error
    return error is None


def read_state(directory):
    """Return each unit's texts, with whether training may read them."""
    query = "SELECT unit_id, text, number IS NOT NULL FROM notes JOIN texts USING (note_id)"
    with closing(sqlite3.connect(directory / "out/notes.sqlite")) as connection:
        units = itertools.groupby(sorted(connection.execute(query)), lambda row: row[0])
        return sorted([(row[1].decode(), row[2]) for row in rows] for _, rows in units)


def deliver_batches(directory, batches, kind, policy, removed_number):
    """Return the store before and after a removal and a replay, or None if a run is refused."""
    directory.mkdir()
    batches = [[Event(9, "Z", "first", 1)], *batches]
    if not all(import_events(directory, batch, kind, policy) for batch in batches):
        return None
    initial_state, report = read_state(directory), remove_notes(directory / "out", [removed_number])
    state = read_state(directory)
    import_events(directory, list(itertools.chain(*batches)), kind, policy)
    assert read_state(directory) == state
    probes = [Event(10 + i, number, f"new {number}", 1) for i, number in enumerate(NUMBERS)]
    import_events(
        directory, probes, kind, MovedNotes.REFILE if policy == MovedNotes.ASK else policy
    )
    return initial_state, state, report.unmatched, report.unanswered, read_state(directory)


def check_deliveries(root, deliveries, events, kind, policy):
    """Return the number of accepted deliveries."""
    results = [
        deliver_batches(root / str(index), batches, kind, policy, events[0].number)
        for index, batches in enumerate(deliveries)
    ]
    accepted = list(filter(None, results))
    assert all(result == accepted[0] for result in accepted), events
    latest = {event.key: event.value for event in events if event.key is not None}
    for result in accepted[:1]:
        texts = sorted(text for unit in result[0] for text, _ in unit)
        assert texts == sorted(filter(None, ["first", *latest.values()]))
    return len(accepted)


def split_batches(items, boundaries):
    ends = [index + 1 for index, is_end in enumerate((*boundaries, True)) if is_end]
    return [items[start:end] for start, end in itertools.pairwise([0, *ends])]


def list_all_deliveries(items):
    for order in itertools.permutations(items):
        for boundaries in itertools.product((False, True), repeat=len(items) - 1):
            yield split_batches(order, boundaries)


def check_random_history(root, kind, seed):
    generator = random.Random(seed)
    events = create_history(generator, kind, 8)
    nights = [[event] for event in events]
    deliveries = [[events], [events[::-1]], nights, nights[::-1]]
    for _ in range(RANDOM_DELIVERY_COUNT):
        order = generator.sample(events + generator.choices(events, k=3), len(events) + 3)
        deliveries.append(split_batches(order, [generator.random() < 0.3 for _ in order[1:]]))
    accepted_count = check_deliveries(root, deliveries, events, kind, POLICIES[seed % 3])
    assert accepted_count == len(deliveries) or POLICIES[seed % 3] == MovedNotes.ASK
    return accepted_count


@pytest.mark.parametrize("kind", ["table", "fhir"])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_deliveries_of_a_history_agree(tmp_path, kind, seed):
    check_random_history(tmp_path, kind, seed)


@pytest.mark.parametrize("kind", ["table", "fhir"])
def test_all_deliveries_of_a_changed_number_agree(tmp_path, kind):
    events = [Event(1, "A", "old", 1), Event(1, "B", "old", 2), Event(1, "B", "new", 3)]
    assert (
        check_deliveries(tmp_path, list_all_deliveries(events), events, kind, MovedNotes.ASK) == 24
    )


def test_heads_of_any_three_intervals_ignore_order_batching_and_repetition():
    versions = itertools.combinations_with_replacement(map(encode_number_version, "012"), 2)
    payloads = ((b"a", Action.UPSERT), (b"b", Action.UPSERT), (b"", Action.DELETE))
    universe = [Head(b"p", *payload, *interval) for interval in versions for payload in payloads]
    for changes in itertools.combinations(universe, 3):
        # A text with the version of a deletion may remain beside it, which is a question.
        deleted = {head[3:5] for head in changes if head.is_deletion}
        tied = {head for head in changes if head.is_live and head[3:5] in deleted}
        tied = tied if sum(head.is_live for head in changes) > 1 else set()
        expected_heads = merge_changes(Changes(set(), set(changes)))
        for batches in list_all_deliveries(changes):
            heads = set()
            for batch in (*batches, batches[0]):
                heads = merge_changes(Changes(heads, set(batch)))
            assert heads - tied == expected_heads - tied
            for head in heads & tied:
                assert any(item.is_deletion and item[3:5] == head[3:5] for item in heads)


if __name__ == "__main__":
    for source_kind in ("table", "fhir"):
        counts = []
        for history_seed in range(int(sys.argv[1])):
            with tempfile.TemporaryDirectory() as name:
                os.environ["XDG_STATE_HOME"] = f"{name}/state"
                counts.append(check_random_history(Path(name), source_kind, history_seed))
        print(f"{source_kind}: {sum(counts)} accepted deliveries of {len(counts)} histories agree")
