# The model learned what a row did not say

**Found by** an independent test of supervised training. The text parts "2" and "5 mg" were trained as
"25 mg" and served as two lines. A `developer` message and CRLF also gave another prompt than in
serving. Answers whose label was `f` or `0`, or false under the header `LABEL`, were trained.

**Cause.** The importer and the API each built messages with their own code. The label's check looked
for one spelling of its name and one of a false value.

**Fix.** Both use `model/chat.py:create_message`. `developer` becomes `system` when the template is
applied, so stored examples are right too and keep their digests. A label must be a known spelling of
true, and its column is matched like any other.

**Cost.** A chat request's CRLF is now served as LF. A `label` column with another meaning must be
renamed. Examples with several text parts that an earlier release stored stay joined until they are
prepared into a new directory.

`/v1/completions` [keeps CRLF](crlf-in-text-prompts.md).

**Test.** `tests/training/test_served_prompts.py`.
