"""What a holder does with the token: turns, early visits and the next record."""
