"""Applies a run's answers about pairs of record numbers, and refuses the run if one is missing."""

from collections import Counter

from parallax_walk.notes.merge.guards import MIN_UNUSUAL_COUNT
from parallax_walk.notes.merge.options import MergeOptions, SamePatient
from parallax_walk.notes.merge.patients import Cause, Pair, Question
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.merge.staging import Stage
from parallax_walk.notes.readers.report import MAX_LISTED_PROBLEM_COUNT

_REASONS = {
    Cause.KEY: (
        "in {:,} case(s), a note or a FHIR Patient has moved between record numbers that have "
        "notes or were removed, and no link says whether they are one patient; pass --moved-notes "
        "same-patient for a merge or a changed number, or --moved-notes other-patient if it was "
        "misfiled"
    ),
    Cause.SPELLING: (
        "in {:,} case(s), two record numbers differ only in their format, such as thousands "
        "separators; export both in one format, or pass --moved-notes same-patient or other-patient"
    ),
    Cause.TEXTS: (
        "in {:,} case(s), two record numbers have several texts that no other patient has; pass "
        "--same-text same-patient for a merge or a changed number, or else --moved-notes "
        "other-patient"
    ),
    Cause.TEXT: (
        "in {:,} case(s), a record number and a removed one have a text that no other patient has; "
        "pass --same-text same-patient to remove both, or --same-text other-patient for a template"
    ),
}
_SINGLE_ANSWER = ". The option decides all these cases, and `parallax data link` decides one"


def check_placeholders(stage: Stage, options: MergeOptions) -> None:
    """A faulty export may give many patients one number. No policy decides that."""
    pairs = {pair: row_id for pair, row_id in stage.patients.new_pairs.items() if row_id}
    numbers = Counter(
        n for pair in pairs if stage.patients.is_undecided(pair[:2]) for n in pair[:2]
    )
    is_answered = options.moved_notes and not options.moved_notes.is_policy
    for number, count in numbers.most_common(1):
        if count >= MIN_UNUSUAL_COUNT and not is_answered:
            raise stage.create_refusal(
                [next(row_id for pair, row_id in pairs.items() if number in pair)],
                count,
                f"notes have moved between one record number and {count:,} others; correct the "
                "export if it is a placeholder, or else pass --moved-notes other-patient or "
                "same-patient",
            )


def apply_policies(stage: Stage) -> None:
    """A source's policy decides each pair that it shows, whether or not both have notes."""
    patients, has_answer = stage.patients, False
    for pair, row_id in patients.new_pairs.items():
        if row_id and pair.cause == Cause.KEY:
            is_same_patient = stage.find_row_source(row_id).policy.moved_notes.is_same_patient
            if is_same_patient is not None and patients.is_undecided(pair[:2]):
                patients.answer_pair(pair[:2], is_same_patient)
                has_answer = True
    if has_answer:
        patients.update_units()


def settle_questions(stage: Stage, options: MergeOptions) -> None:
    """Raise ImportRefusedError if a question about a patient of the run remains."""
    patients = stage.patients
    if not patients.list_questions():
        return
    answers: dict[str, bool | None] = {
        Cause.KEY: options.moved_notes.is_same_patient if options.moved_notes else None,
        Cause.TEXT: options.same_text == SamePatient.SAME_PATIENT if options.same_text else None,
    }
    # A nightly job may declare that single texts are templates, which must not hide a new number.
    is_policy = options.moved_notes and options.moved_notes.is_policy
    answers[Cause.TEXTS] = answers[Cause.TEXT] or (None if is_policy else answers[Cause.KEY])
    answers[Cause.SPELLING] = None if is_policy else answers[Cause.KEY]
    query = f"SELECT patient, min(row_id) FROM staged WHERE action IN {LIVE_ACTIONS} GROUP BY 1"
    named = {patients.find_root(number): row_id for number, row_id in stage.tables.execute(query)}

    def list_asked_pairs(question: Question) -> dict[Pair, int]:
        """Return the pairs that this run has shown, or else all, each with a row."""
        pairs = [pair for pair in question.pairs if pair.cause in answers]
        if not question.has_several_units:
            return {}
        if new_pairs := {pair: row for pair in pairs if (row := patients.new_pairs.get(pair))}:
            return new_pairs
        row_ids = [named[number] for number in question.numbers if number in named]
        return dict.fromkeys(pairs, min(row_ids)) if row_ids else {}

    def answer_question(question: Question) -> dict[Pair, bool]:
        pairs = list_asked_pairs(question)
        return {pair: answer for pair in pairs if (answer := answers[pair.cause]) is not None}

    remaining = list(map(list_asked_pairs, patients.answer_questions(answer_question)))
    for cause, reason in _REASONS.items():
        if rows := [row for item in remaining for pair, row in item.items() if pair.cause == cause]:
            message = reason.format(len(rows)) + _SINGLE_ANSWER
            raise stage.create_refusal(sorted(rows)[:MAX_LISTED_PROBLEM_COUNT], len(rows), message)
