"""Enrolment, manifest changes, audit and recovery."""
