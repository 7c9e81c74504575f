"""The recorder, faults and checks of `promise_check.py`. None uses the testbed's checker."""
