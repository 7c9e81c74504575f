"""The `[api]` table of `node.toml`."""

import msgspec


class ApiConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    listen_address: str = "127.0.0.1:8400"
