"""Gives upcoming sites the weights to train on under lookahead: one checkpoint for each cohort."""
