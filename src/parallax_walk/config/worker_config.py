"""The `[worker]` table of `node.toml`."""

import msgspec


class WorkerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Unix socket of a fork server shared by the nodes of one machine. None spawns own workers.
    fork_server_socket: str | None = None
    # Pads each visit with sleep to this duration, as a stand-in for a larger model.
    min_visit_s: float = 0.0
