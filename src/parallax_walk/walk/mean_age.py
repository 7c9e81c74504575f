"""Keeps the mean age of updates at the depth, although slow links give some sites old weights."""

from parallax_walk.protocol.records import Record, Visit

# Visits start one update later for each such sum of ages beyond the depth.
EXCESS_AGE_PER_UPDATE = 150
MAX_DELAY_SHARE = 1 / 2


def get_start_age(tail: Record, depth: int) -> int:
    """Return the greatest age at which a site with recent weights starts its visit."""
    return depth - min(tail.excess_age // EXCESS_AGE_PER_UPDATE, int(MAX_DELAY_SHARE * depth))


def sum_excess_age(parent: Record, visit: Visit, depth: int) -> int:
    """Return `excess_age` for the child of `parent` that holds `visit`."""
    age = parent.step - visit.ancestor.step if visit.ancestor else 0
    limit = EXCESS_AGE_PER_UPDATE * (1 + int(MAX_DELAY_SHARE * depth))
    return max(0, min(limit, parent.excess_age + age - depth))
