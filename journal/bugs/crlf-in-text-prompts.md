# A text prompt with CRLF is not the trained prompt

- **Found by:** an independent test of supervised training.
- **Symptom:** Without a chat template, an example's prompt with CRLF had 19 tokens in training and 21 at
  `/v1/completions`. The test's answers stayed right.
- **Cause:** The import stores LF, and `/v1/completions` reads the client's text.
- **Decision:** Both stay. The documents promise that a row is the *chat* prompt, which is converted in the
  same way, that an import changes line endings, and that a text prompt gives stock PEFT's answer. All three hold.
- **Failed attempts:** CRLF could only give the same tokens on both sides if both convert it or neither does.
  - Converting the served prompt: for `pain\r\nfever\r\n`, the node's greedy text differed from that of stock
    PEFT on the export. Log-probabilities would also describe another text than the echoed one. Exempting
    `echo` leaves the first fault, and makes `echo` change the answer.
  - Storing CRLF: the example no longer matched the same prompt with LF, which is what chat and `parallax query -`
    send. A file saved on Windows would train another model than a clean one. Stored examples have already
    lost their CR, so a prompt with CRLF would still not match them.
- **Cost:** A client of `/v1/completions` must send LF to get the trained prompt.
- **Test:** `test_text_prompt_keeps_its_line_endings_as_in_stock_peft` in `tests/serving/test_real_model.py` fails
  with the first attempt, and `test_example_of_two_strings_has_the_served_prompt_with_lf` in
  `tests/training/test_served_prompts.py` with the second.
