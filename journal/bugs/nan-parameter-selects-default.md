# The client sent a temperature of NaN as the default

- **Found by:** an independent test of the clients. The request sampled at temperature 1, and a NumPy seed raised a bare `TypeError`.
- **Cause:** The JSON encoder writes NaN and infinity as `null`, which the API reads as an omitted parameter.
- **Fix:** The client refuses any value without a JSON encoding with a `ConfigurationError`.
- **Cost:** None.
- **Test:** `test_parameter_without_a_json_encoding_is_refused` in `tests/serving/test_client.py`.
