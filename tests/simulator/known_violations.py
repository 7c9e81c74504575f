"""Expected failures that leave every other check and assertion of a test in effect."""

import pytest


class KnownViolationError(Exception):
    """A test has passed but for the violation that its mark names."""


def expect_failure(reason):
    """Mark a test that ends with `check_known_bug`. Its assertions still fail it."""
    return pytest.mark.xfail(strict=True, raises=KnownViolationError, reason=reason)


def check_known_bug(is_fixed, details=""):
    if not is_fixed:
        raise KnownViolationError(details)


def check_known_bug_with_seeds(run_seed, min_count, max_failure_count=None, max_count=60):
    """`run_seed` returns False if it shows the bug. Which seeds do depends on the record hashes."""
    failed_seeds = []
    for seed in range(max_count):
        if not run_seed(seed):
            failed_seeds.append(seed)
        assert max_failure_count is None or len(failed_seeds) <= max_failure_count, failed_seeds
        check_known_bug(not failed_seeds or seed + 1 < min_count, f"seeds {failed_seeds}")
