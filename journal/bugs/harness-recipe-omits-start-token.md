# The harness recipe scored prompts without the start token

- **Found by:** an independent test of the clients. On pythia-14m, two answers scored -16.62 and -20.83, against -14.42 and -17.94 as text.
- **Cause:** The harness sends token ids by default, and the node reads those as they are.
- **Fix:** The guide's recipe passes `tokenized_requests=False`.
- **Test:** None in the suite, which does not install the harness. One run of lm-eval 0.4.13 against a real node gave the text prompts' scores.
