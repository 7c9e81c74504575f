# Finished JSON violated its schema

**Found by** an independent test of the API, which sampled each schema 512 times.

**Symptom.** Texts that ended with `stop` had 2023-02-29, second 60, a quotation mark that the pattern excluded, a repeated key, or an integer outside
bounds above 2^53. `query --schema` also printed U+0080 to U+009F as `\x80`, which is not JSON.

**Cause.** The grammar only approximates a schema, and nothing checked its result. The command escaped control characters as for plain text.

**Fix.** The worker validates each finished text, and fails the request if it is invalid. Dates and times get exact patterns. The command prints
`\u0080`. See [the design](../structured-output.md#validating-the-finished-text). A bulk job's probe no longer generates a whole answer
under the schema, since its violation would have stopped every run of the job.

**Cost.** A dependency, jsonschema-rs. An answer that repeats a key gets 400, also under `json_object`.

**Tests.** `tests/inference/test_schema_validation.py` and `tests/serving/test_structured_output.py`.
