"""The state of the FHIR history Bundles of one run, each of which lists its newest change first."""

import msgspec

from parallax_walk.notes.versions import DECIMAL_FORMAT, compare_versions

OTHER_HOST_REMEDY = (
    "and may be of another server; if the servers are one, export fullUrl and pass --server-alias "
    "HOST=HOST (or HOST/PATH=HOST/PATH) once, or else import each server in its own run"
)


class Origin(msgspec.Struct, frozen=True):
    """The servers that `fullUrl` names for a resource, and the index of its history, or 0."""

    servers: frozenset[str] = frozenset()
    history_index: int = 0

    def is_same_history(self, other: "Origin") -> bool:
        return self.history_index == other.history_index != 0

    def is_other_server(self, other: "Origin") -> bool:
        return bool(self.servers and other.servers) and self.servers.isdisjoint(other.servers)

    def may_be_same_server(self, other: "Origin") -> bool:
        return not self.is_other_server(other)

    def is_same_server(self, other: "Origin") -> bool:
        return self.is_same_history(other) or not self.servers.isdisjoint(other.servers)


class FhirHistory:
    def __init__(self) -> None:
        # The ids of the documents on the pages of the current history.
        self.document_ids: set[str] = set()
        # For each document that a history has deleted without a time, that history's index.
        self.deletion_indices: dict[str, int] = {}
        # The hash of each note's first text without a time in the current history, or None if a
        # deletion or retraction is listed before it.
        self.first_text_hashes: dict[str, bytes | None] = {}
        # The same for versions with a time, which precedes the hash.
        self.first_versions: dict[str, tuple[bytes, bytes | None]] = {}
        # The latest time of a final version without a usable text, by id and its page's servers.
        self.unreadable_times: dict[tuple[str, frozenset[str]], bytes] = {}
        # By document id, whether its first entry in the current history is a deletion, and has a
        # version. It covers the pages whose links request the oldest entry first.
        self.oldest_changes: dict[str, tuple[bool, bool]] = {}
        self.index = self.page_index = 0
        self._page_time: str | None = None
        self._has_next_page = False
        # The latest time of each document without a version, by id and then by its page's servers.
        self._document_times: dict[str, dict[Origin, bytes]] = {}
        # The highest `meta.versionId` of each document, by id and time.
        self._version_ids: dict[tuple[str, bytes], int] = {}

    def start_page(self, page_time: str | None, has_next_page: bool) -> None:
        """A page continues the previous one if that has a `next` link or the same `page_time`."""
        if not (self._has_next_page or (page_time and page_time == self._page_time)):
            self.document_ids.clear()
            self.first_text_hashes.clear()
            self.first_versions.clear()
            self.oldest_changes.clear()
            self.index += 1
        self.page_index += 1
        self._page_time, self._has_next_page = page_time, has_next_page

    def record_document(self, document_id: str, time: bytes, origin: Origin) -> None:
        times, key = self._document_times.setdefault(document_id, {}), Origin(origin.servers)
        if compare_times(time, times.get(key)) >= 0:
            times[key] = time

    def list_later_origins(self, document_id: str, time: bytes) -> list[Origin]:
        times = self._document_times.get(document_id, {})
        return [origin for origin, latest in times.items() if compare_times(latest, time) > 0]

    def record_version_id(self, document_id: str, time: bytes, version_id: int) -> None:
        self._version_ids[document_id, time] = version_id

    def has_higher_version_id(self, document_id: str, time: bytes, version_id: int) -> bool:
        return self._version_ids.get((document_id, time), 0) > version_id

    def reset_pages(self) -> None:
        self._page_time, self._has_next_page = None, False
        self.index = self.page_index = 0
        self.deletion_indices.clear()


def compare_times(time: bytes | None, other: bytes | None) -> int:
    """Return 1 if `time` is later, -1 if it is earlier, and 0 if it is equal or either is None."""
    return compare_versions(time, other, DECIMAL_FORMAT) if time and other else 0
