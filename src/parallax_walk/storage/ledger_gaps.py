"""Finding the slots that a ledger lacks."""

from collections.abc import Iterable, Iterator


def find_gaps(slots: range, stored_slots: Iterable[int]) -> Iterator[range]:
    """Yield the parts of `slots` outside `stored_slots`, an ascending subset of it."""
    start = slots.start
    for slot in stored_slots:
        if slot > start:
            yield range(start, slot)
        start = slot + 1
    if start < slots.stop:
        yield range(start, slots.stop)
