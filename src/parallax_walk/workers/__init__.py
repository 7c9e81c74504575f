"""Worker processes: channels, shared memory and the fork server."""
