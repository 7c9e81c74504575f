"""The file in a notes directory that lists what each enrolment has spent on those notes."""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import compute_hash
from parallax_walk.protocol.reservations import Cohort
from parallax_walk.storage.continuity import get_runtime_directory
from parallax_walk.storage.files import write_file
from parallax_walk.storage.mounts import get_mount_identity

SPENDING_FILE_NAME = "privacy-spending.json"
# It has the inode and the ctime of the spending file, which no copy or restore reproduces.
_LOCK_FILE_NAME = "privacy-spending.lock"


class SpendingEntry(msgspec.Struct, frozen=True):
    """The total of one enrolment's budget file. A higher `serial` replaces it."""

    serial: int
    budget_file: str
    # Upper bounds of the Renyi divergence, by split and order.
    costs: dict[str, dict[int, float]]
    # The boot and mount in which the costs were known to be complete. Empty in a copy.
    boot_id: str = ""
    # Whether the enrolment spends no more, so that no copy of the entry is outdated.
    has_ended: bool = False
    # Whether a later enrolment has taken over the budget file, and with it a part of the costs.
    has_successor: bool = False
    # The committed private visits, which pace what is left of the budget.
    visit_count: int = 0
    # The other enrolments that its consortium knows of, or learns of before its first release.
    known_enrolment_ids: tuple[str, ...] = ()
    cohort: Cohort = Cohort()


class NotesSpending(msgspec.Struct):
    # Random, and equal in all copies of the notes directory.
    notes_id: str
    # The directory whose lock and file all copies use while they can reach it, as `os.fsencode`.
    primary_directory: bytes
    # By enrolment id.
    entries: dict[str, SpendingEntry] = {}


class _Contents(msgspec.Struct):
    spending: NotesSpending
    # The enrolment that wrote the file.
    enrolment_id: str


class _Envelope(msgspec.Struct):
    """The checksum covers the stored text without its whitespace, whichever fields that has."""

    spending: msgspec.Raw
    enrolment_id: str
    checksum: str = ""

    def compute_checksum(self) -> str:
        text = msgspec.json.encode((self.spending, self.enrolment_id))
        return compute_hash(msgspec.json.format(text, indent=-1))[:8].hex()


class SpendingFile:
    """Several processes may use it at once. `copy_path` outlives the notes `directory`."""

    def __init__(self, directory: Path, enrolment_id: str, copy_path: Path) -> None:
        self.path = directory / SPENDING_FILE_NAME
        self._directory = directory
        self._enrolment_id = enrolment_id
        self._copy_path = copy_path

    def read_previous_enrolment(self) -> str | None:
        """Return the enrolment that last wrote `copy_path`."""
        contents = _read_copy(self._copy_path)
        return contents.enrolment_id if contents else None

    def read_mount_identity(self) -> list[int] | None:
        """Return that of the file that all copies of the notes use."""
        with _translate_errors(self.path), contextlib.suppress(FileNotFoundError):
            return get_mount_identity(_find_primary_directory(self._directory))
        return None

    def read_spending(self) -> NotesSpending:
        """Create no file and wait for no lock."""
        with _translate_errors(self.path):
            return self._merge_copies(_find_primary_directory(self._directory))

    @contextlib.contextmanager
    def edit_spending(self) -> Iterator[NotesSpending]:
        """Yield the spending under the lock, and store it durably unless the block raises."""
        with _translate_errors(self.path):
            primary_directory = _find_primary_directory(self._directory)
            with _lock_directory(primary_directory) as descriptor:
                spending = self._merge_copies(primary_directory)
                yield spending
                contents = _Contents(spending, self._enrolment_id)
                stored = _read_file(primary_directory / SPENDING_FILE_NAME)
                if not (stored and stored.spending == spending and _is_original(primary_directory)):
                    _write_primary_file(primary_directory, descriptor, contents)
                for path in self._list_copy_paths(spending):
                    copy = _read_copy(path)
                    is_current = copy == contents or (
                        copy is not None and copy.spending == spending and path != self._copy_path
                    )
                    if not is_current and path.parent.is_dir():
                        _write_contents(path, contents)

    def _list_copy_paths(self, spending: NotesSpending) -> list[Path]:
        """No backup has the copy in the runtime directory."""
        return [self.path, self._copy_path, get_runtime_directory() / f"notes.{spending.notes_id}"]

    def _merge_copies(self, primary_directory: Path) -> NotesSpending:
        """Only the original file shows that an entry is the newest one."""
        stored = _read_file(primary_directory / SPENDING_FILE_NAME)
        spending = stored.spending if stored else _create_spending(primary_directory)
        former_path = Path(os.fsdecode(spending.primary_directory), SPENDING_FILE_NAME)
        copies = [stored, *map(_read_copy, [former_path, *self._list_copy_paths(spending)])]
        entries = dict(spending.entries) if _is_original(primary_directory) else {}
        for copy in filter(None, copies):
            for key, entry in copy.spending.entries.items():
                if key not in entries or entry.serial > entries[key].serial:
                    entries[key] = replace(entry, boot_id="")
        return NotesSpending(spending.notes_id, os.fsencode(primary_directory), entries)


def create_spending_file(directory: Path, previous_directory: Path | None) -> None:
    """Give `directory` the file of `previous_directory`, or an empty one, unless it has one."""
    path = directory / SPENDING_FILE_NAME
    with _translate_errors(path):
        # The node could not open the files of another user.
        if path.exists() or os.geteuid() != directory.stat().st_uid:
            return
        inherited = previous_directory and _read_file(previous_directory / SPENDING_FILE_NAME)
        with _lock_directory(directory) as descriptor:
            if path.exists():
                return
            if inherited:
                _write_contents(path, inherited)
            else:
                contents = _Contents(_create_spending(directory.resolve()), "")
                _write_primary_file(directory, descriptor, contents)


def _create_spending(directory: Path) -> NotesSpending:
    return NotesSpending(secrets.token_hex(16), os.fsencode(directory))


def _find_primary_directory(directory: Path) -> Path:
    """Return the directory from which `directory` was copied, if it is usable, or else itself."""
    if own := _read_file(directory / SPENDING_FILE_NAME):
        origin = Path(os.fsdecode(own.spending.primary_directory))
        other = _read_copy(origin / SPENDING_FILE_NAME)
        if (
            other is not None
            and replace(other.spending, entries={}) == replace(own.spending, entries={})
            and os.access(origin, os.W_OK)
        ):
            return origin
    return directory.resolve()


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory / _LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)


def _write_primary_file(directory: Path, descriptor: int, contents: _Contents) -> None:
    """During the write, the lock file names itself, so a crash does not count as a restore."""
    os.pwrite(descriptor, _encode_identity(os.fstat(descriptor).st_ino, 0), 0)
    os.fdatasync(descriptor)
    _write_contents(directory / SPENDING_FILE_NAME, contents)
    status = (directory / SPENDING_FILE_NAME).stat()
    os.pwrite(descriptor, _encode_identity(status.st_ino, status.st_ctime_ns), 0)


def _is_original(directory: Path) -> bool:
    lock_path = directory / _LOCK_FILE_NAME
    try:
        # A reader without the lock can overlap a write, so one of the two reads may be outdated.
        identities = {lock_path.read_bytes()}
        status, lock_inode = (directory / SPENDING_FILE_NAME).stat(), lock_path.stat().st_ino
        identities.add(lock_path.read_bytes())
    except FileNotFoundError:
        return False
    expected = _encode_identity(status.st_ino, status.st_ctime_ns), _encode_identity(lock_inode, 0)
    return not identities.isdisjoint(expected)


def _encode_identity(inode: int, ctime_ns: int) -> bytes:
    return b"%020d %020d\n" % (inode, ctime_ns)


def _write_contents(path: Path, contents: _Contents) -> None:
    envelope = _Envelope(msgspec.Raw(msgspec.json.encode(contents.spending)), contents.enrolment_id)
    data = msgspec.json.encode(replace(envelope, checksum=envelope.compute_checksum()))
    write_file(path, msgspec.json.format(data), mode=0o600)


def _read_file(path: Path) -> _Contents | None:
    try:
        data = path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        envelope = msgspec.json.decode(data, type=_Envelope)
        if envelope.checksum == envelope.compute_checksum():
            return msgspec.json.decode(data, type=_Contents)
    raise StorageError(
        f"{path} is corrupt; move it away, and start every node that has used these notes, "
        "which rebuilds it"
    )


def _read_copy(path: Path) -> _Contents | None:
    with contextlib.suppress(OSError, StorageError):
        return _read_file(path)
    return None


@contextlib.contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(
            f"cannot use {path} or its copies, which record the privacy budget of the notes: "
            f"{error}"
        ) from None
