"""Withdrawals, and the list that makes them outlive a notes directory."""
