"""Enrolment, manifest changes, audit and recovery."""

from enum import StrEnum

# The default validity of a site's certificate.
DEFAULT_VALIDITY_DAYS = 730


class RetiredKeyAction(StrEnum):
    """What `reconcile` does with the changes that only a retired CA key has signed."""

    ACCEPT = "accept"
    DISCARD = "discard"
