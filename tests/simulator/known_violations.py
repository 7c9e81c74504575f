"""Expected failures that leave every other check and assertion of a test in effect."""

import re
from functools import wraps
from unittest.mock import patch

import pytest

from parallax_walk.testbed.simulator.copies import CopyChecker
from parallax_walk.testbed.simulator.event_loop import ViolationError


class KnownViolationError(Exception):
    """A test has passed but for the violation that its mark names."""


def expect_violation(pattern, reason, owner=CopyChecker, method_name="check_save"):
    """Defer the violations of one check that match `pattern` to the end of the test."""

    def decorate_test(test):
        @pytest.mark.xfail(strict=True, raises=KnownViolationError, reason=reason)
        @wraps(test)
        def run_test(*arguments, **fixtures):
            violations, run_check = [], getattr(owner, method_name)

            def defer_violation(*check_arguments):
                try:
                    run_check(*check_arguments)
                except ViolationError as error:
                    if not re.search(pattern, str(error)):
                        raise
                    violations.append(error)

            with patch.object(owner, method_name, defer_violation):
                test(*arguments, **fixtures)
            if violations:
                raise KnownViolationError(violations[0])

        return run_test

    return decorate_test
