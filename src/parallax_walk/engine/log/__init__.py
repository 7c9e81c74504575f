"""With lookahead, makes updates durable without their weights: staged diffs and their log."""
