# With privacy, added or wide examples were not trained

**Found.** An independent test of deployment. Longer examples for known patients overflowed their rows at
every step. A fixed-width table that fitted the sequence length was cut or left out.

**Cause.** Only the unit count outdated a survey, and a worker never read its file again. A private row
tokenized at most 6 characters per token.

**Fix.** Changed notes get rows of the full width until the next survey. A
threshold on the note count was rejected, because that count is private. A counter replaces the random
repeat after 1% of the steps, which also made a test of the charges fail now and then. An example is first
tried whole, up to the 32 characters per token that training without privacy allows.

**Cost.** [Longer steps after an import](import-halved-private-steps.md). The time reserved for tokenizing
grows about fourfold, estimated from pythia-14m's tokenizer.

**Test.** `test_longer_notes_of_known_patients_get_rows_at_once_and_a_survey_later` and
`test_example_with_many_characters_per_token_is_whole_with_privacy`.
