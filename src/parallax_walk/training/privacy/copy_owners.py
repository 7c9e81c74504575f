"""Keeps two budget files from using one path of `notes.privacy_budget_copies`.

Each would merge the other's charges, which nothing refunds. A file beside the copy lists the
enrolments that have used it, and only the last one may.
"""

import contextlib
from pathlib import Path

from parallax_walk.errors import StorageError
from parallax_walk.storage.files import write_file
from parallax_walk.training.privacy.history import History

OWNERS_SUFFIX = ".enrolments"


def check_copy_owner(
    copy_path: Path, copy: History, enrolment_id: str, own: History, may_write: bool
) -> None:
    """Raise StorageError if another budget uses `copy_path`. With `may_write`, claim it otherwise.

    A new enrolment takes the copy over if `own`, the history in its local files, shares a run.
    An earlier one takes it back only if `own` also has all of its charges.
    """
    path = copy_path.with_name(copy_path.name + OWNERS_SUFFIX)
    if may_write:
        with contextlib.suppress(FileExistsError), path.open("x") as file:
            file.write(f"{enrolment_id}\n")
    try:
        owners = path.read_text(errors="replace").strip("\0").splitlines()
    except FileNotFoundError:
        owners = []
    if owners[-1:] == [enrolment_id]:
        return
    is_same_budget = not own.get_run_ids().isdisjoint(copy.get_run_ids())
    # Two sites that an earlier release has merged share runs too.
    if enrolment_id in owners:
        is_same_budget &= own.run_id >= copy.run_id and copy.charges.items() <= own.charges.items()
    if owners and not is_same_budget:
        raise StorageError(
            f"{copy_path} is the copy of the privacy budget of {owners[-1]}; give each node its "
            f"own path in notes.privacy_budget_copies. If {enrolment_id} succeeds that enrolment, "
            f"delete {path}, and its charges count here"
        )
    if may_write:
        write_file(path, "".join(f"{item}\n" for item in (*owners, enrolment_id)).encode())
