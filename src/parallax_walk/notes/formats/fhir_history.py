"""The state of the FHIR history Bundles of one run, each of which lists its newest change first."""

from parallax_walk.notes.versions import DECIMAL_FORMAT, compare_versions


class FhirHistory:
    def __init__(self) -> None:
        # The ids of the documents on the pages of the current history.
        self.document_ids: set[str] = set()
        # For each document that a history has deleted without a time, that history's index.
        self.deletion_indices: dict[str, int] = {}
        # The hash of each note's first text without a time in the current history, or None if a
        # deletion or retraction is listed before it.
        self.first_text_hashes: dict[str, bytes | None] = {}
        self.index = 0
        self._page_time: str | None = None
        self._has_next_page = False
        # The latest version of each Patient of the current history, by id.
        self._current_patient_versions: dict[str, bytes] = {}
        # The latest of the whole run, by server and id.
        self._patient_versions: dict[str, bytes] = {}
        self._document_times: dict[str, bytes] = {}

    def start_page(self, page_time: str | None, has_next_page: bool) -> None:
        """A page continues the previous one if that has a `next` link or the same `page_time`."""
        if not (self._has_next_page or (page_time and page_time == self._page_time)):
            self.document_ids.clear()
            self.first_text_hashes.clear()
            self._current_patient_versions.clear()
            self.index += 1
        self._page_time, self._has_next_page = page_time, has_next_page

    def record_patient(self, resource_id: str, resource_key: str, version: bytes) -> bool:
        """Return False if the current history has a later version of the Patient."""
        _record_version(self._patient_versions, resource_key, version)
        _record_version(self._current_patient_versions, resource_id, version)
        return not _is_outdated(self._current_patient_versions, resource_id, version)

    def is_patient_outdated(self, resource_key: str, version: bytes) -> bool:
        return _is_outdated(self._patient_versions, resource_key, version)

    def record_document(self, resource_key: str, time: bytes) -> None:
        _record_version(self._document_times, resource_key, time)

    def is_document_outdated(self, resource_key: str, time: bytes) -> bool:
        return _is_outdated(self._document_times, resource_key, time)

    def reset_pages(self) -> None:
        self._page_time, self._has_next_page = None, False
        self.deletion_indices.clear()


def _record_version(latest_versions: dict[str, bytes], key: str, version: bytes) -> None:
    if not _is_outdated(latest_versions, key, version):
        latest_versions[key] = version


def _is_outdated(latest_versions: dict[str, bytes], key: str, version: bytes) -> bool:
    return compare_versions(version, latest_versions.get(key, version), DECIMAL_FORMAT) < 0
