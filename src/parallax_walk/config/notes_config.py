"""The `[notes]` table of `node.toml`."""

import msgspec


class SyntheticNotesConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A generated corpus. `seed` differs between sites; `marker` is planted in every note.

    Sites with the same `topic_region` share most of their specialty distribution.
    """

    seed: int
    note_count: int
    skew_alpha: float = 0.1
    marker: str | None = None
    topic_region: str | None = None
    notes_per_patient: int = 1


class NotesConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Either `directory`, written by `parallax data prepare`, or `synthetic`."""

    directory: str | None = None
    synthetic: SyntheticNotesConfig | None = None
    # Must be outside the state directory, so that a wipe or a restore does not reset the budget.
    privacy_budget_file: str = "privacy-budget.sqlite"
    # Absolute paths of further copies, as on a network share. A node adds two local ones.
    privacy_budget_copies: tuple[str, ...] = ()
    # Names this site and consortium in the directory's spending file. The node always sets it.
    enrolment_id: str = ""
    # Those of `privacy_budget_copies` that the node has added. None is not written to node.toml,
    # which release 0.6.0 must still read.
    local_budget_copies: tuple[str, ...] | None = None
