"""Enrolment, manifest changes, audit and recovery."""

# The default validity of a site's certificate.
DEFAULT_VALIDITY_DAYS = 730
