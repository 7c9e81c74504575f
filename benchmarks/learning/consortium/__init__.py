"""What a consortium learns per visit, per unit of epsilon and per hour. See `__main__`."""
