"""Differentially private training and its budget."""
