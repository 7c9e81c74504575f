# A successor directory gave replaced texts a second budget

- Found by: An independent test of the privacy budget.
- Symptom: A new number with a patient's texts from before an amendment started a new cohort.
- Cause: The successor cleared the patients of its notes' histories, so that they raise no question.
- Fix: It keeps each former text with its patient under no key. A successor that 0.6.0 created has lost them for good.
- Test: `tests/notes/test_arrivals.py`.
- Cost: One row for each former text.
