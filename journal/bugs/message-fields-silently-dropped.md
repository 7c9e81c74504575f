# Fields of chat messages were silently dropped

- **Found by:** a review of the API code.
- **Symptom:** A message with `name` or `function_call` was answered as if it had neither.
- **Cause:** Only top-level parameters were checked.
- **Fix:** Any field of a message besides `role` and `content` is refused by name, unless it is null
  or empty.
- **Cost:** Programs that send such fields must remove them.
- **Test:** `test_unsupported_message_field_is_refused_unless_empty` in
  `tests/serving/test_completions.py`.
