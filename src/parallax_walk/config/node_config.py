"""One site's configuration file."""

import msgspec

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.config.participation import ParticipationConfig
from parallax_walk.config.worker_config import WorkerConfig

MIN_DEFAULT_RETENTION_SLOTS, MAX_DEFAULT_RETENTION_SLOTS = 500_000, 5_000_000
# A turn can also end in a record without an update.
SLOTS_PER_PLANNED_VISIT = 2


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of `node.toml`. Loading resolves paths against the file's directory."""

    site_id: str
    notes: NotesConfig = NotesConfig()
    state_directory: str = "state"
    key_file: str = "site.key"
    certificate_file: str = "site.crt"
    ca_file: str = "ca.crt"
    manifest_file: str = "manifest.json"
    # None makes the site outbound-only.
    listen_address: str | None = None
    # Addresses to dial instead of the advertised ones, by site id.
    neighbor_addresses: dict[str, str] = {}
    # http://[USER:PASSWORD@]HOST:PORT of a proxy through which to dial neighbors.
    proxy_url: str | None = None
    # Ids of the sites to dial without the proxy.
    direct_neighbors: tuple[str, ...] = ()
    # None selects it from the manifest. See `select_retention_slots`.
    ledger_retention_slots: int | None = None
    retained_version_count: int = 4
    api: ApiConfig = ApiConfig()
    worker: WorkerConfig = WorkerConfig()
    participation: ParticipationConfig = ParticipationConfig()
    # No setting: the file from which a running node reloads `api.keys`. See `load_running_config`.
    source_file: str | None = None

    def select_retention_slots(self, manifest: Manifest) -> int:
        """By default the ledger holds all planned visits, so that an audit covers the whole run."""
        visit_count = len(manifest.sites) * manifest.training.privacy.planned_visit_count
        slot_count = min(SLOTS_PER_PLANNED_VISIT * visit_count, MAX_DEFAULT_RETENTION_SLOTS)
        return self.ledger_retention_slots or max(slot_count, MIN_DEFAULT_RETENTION_SLOTS)
