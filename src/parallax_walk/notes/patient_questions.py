"""Asks whether two record numbers are one patient, and lists every pair that an answer decides."""

from collections.abc import Iterable

from parallax_walk.notes.answers import Answers, UncertainSourcesError
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.source_answers import Question, SameText, SourceAnswers

_MAX_LISTED_LOCATION_COUNT = 20
_PLACEHOLDER_WARNING = (
    ". Several patients have moved to one record number; if that is a placeholder, correct the "
    "export instead"
)


class PatientQuestions:
    """Valid for one import. A missing answer counts as false, and fails `check_answers`."""

    def __init__(self, answers: Answers) -> None:
        self._given = answers.given
        self._answers_by_location: dict[str, SourceAnswers] = {}
        # The location of each move that `--moved-notes` would decide, and whether it requires it.
        self._unanswered_moves: dict[str, bool] = {}
        self._unanswered_texts: dict[str, None] = {}
        self._has_doubtful_link = self._has_placeholder = False

    def register_location(self, record: NoteRecord) -> str:
        location = record.format_location()
        self._answers_by_location[location] = record.answers
        return location

    def add_optional_move(self, location: str) -> None:
        self._unanswered_moves.setdefault(location, False)

    def add_placeholder_warning(self) -> None:
        self._has_placeholder = True

    def is_move_a_merge(self, location: str) -> bool:
        answer = self._given.get(Question.MOVED_NOTES)
        if answer is None:
            self._unanswered_moves[location] = True
        return answer == SameText.SAME_PATIENT

    def is_link_a_merge(self, location: str) -> bool:
        self._has_doubtful_link = True
        return self.is_move_a_merge(location)

    def require_merge(self, record: NoteRecord) -> None:
        """The rows of `record`'s patient are already skipped, so no other answer can be applied."""
        if self._given.get(Question.MOVED_NOTES) != SameText.SAME_PATIENT:
            raise UncertainSourcesError(
                record.format_location(),
                "this new record number has notes of both a withdrawn and a stored patient; pass "
                "--moved-notes same-patient if they are one patient, or else first import the "
                "stored patient's rows in a separate run",
            )

    def is_same_patient(self, location: str, may_be_template: bool = True) -> bool:
        """A stored answer counts only if it is `other-patient`, and with `may_be_template`."""
        answer = self._answers_by_location[location].get_answer(Question.SAME_TEXT)
        is_template = may_be_template and answer == SameText.OTHER_PATIENT
        if not is_template and Question.SAME_TEXT not in self._given:
            self._unanswered_texts[location] = None
            return False
        return answer == SameText.SAME_PATIENT

    def check_answers(self) -> None:
        """The question about moves comes first, because its answer may settle one about texts."""
        if any(self._unanswered_moves.values()):
            subject = "notes or FHIR record numbers" if self._has_doubtful_link else "notes"
            warning = _PLACEHOLDER_WARNING if self._has_placeholder else ""
            raise UncertainSourcesError(
                _join_locations(self._unanswered_moves),
                f"some {subject} have moved between this patient and another or a withdrawn one; "
                "pass --moved-notes same-patient if the two record numbers are one patient, or "
                "--moved-notes other-patient if they are two, as with misfiled notes. "
                "The answer applies to "
                f"{len(self._unanswered_moves):,} move(s); if they differ, import them separately"
                + warning,
            )
        if self._unanswered_texts:
            raise UncertainSourcesError(
                _join_locations(self._unanswered_texts),
                "this patient has notes whose text is that of another or a withdrawn patient; pass "
                "--same-text same-patient if the record number has changed, or --same-text "
                "other-patient if different patients have such texts or the notes were misfiled. "
                f"The answer applies to {len(self._unanswered_texts):,} patient(s); if they "
                "differ, import them separately",
            )


def _join_locations(locations: Iterable[str]) -> str:
    return " and ".join(list(locations)[:_MAX_LISTED_LOCATION_COUNT])
