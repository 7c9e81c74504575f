"""What a run has read, and which rows it has left out."""

from dataclasses import dataclass, field

MAX_LISTED_PROBLEM_COUNT = 20
# An estimate for English text. The model's tokenizer need not be known when notes are prepared.
CHARACTERS_PER_TOKEN = 4


@dataclass
class ReadReport:
    """`first_problems` is the start of `problems_file`, which lists every bad row and file.

    A long note has more characters than a training window. `window_coverage` is the share of the
    long notes' characters that one window of each holds.
    """

    problems_file: str
    note_count: int = 0
    retraction_count: int = 0
    patient_link_count: int = 0
    supervised_count: int = 0
    without_patient_count: int = 0
    joined_row_count: int = 0
    draft_count: int = 0
    bad_row_count: int = 0
    uncertain_row_count: int = 0
    failed_file_count: int = 0
    long_note_count: int = 0
    window_coverage: float = 1.0
    first_problems: list[dict[str, str]] = field(default_factory=list)
    notices: list[str] = field(default_factory=list)
    # The number of notes with each kind of escape or markup.
    residue_counts: dict[str, int] = field(default_factory=dict)
