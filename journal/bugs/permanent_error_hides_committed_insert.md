# An insert reports `invalid_argument` although it has committed

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A local file grew between a lost reply and the retry, in both clients.
- **Cause:** They reported an unknown outcome only if the last error was transient too.
- **Fix:** After an attempt with an unknown outcome, any failure of a keyed write is `outcome_unknown`.
- **Cost:** A real conflict after a lost reply shows only when the caller repeats the write with its key.
- **Test:** `tests/system/regressions/python_client/test_client_arguments.py::test_failed_retry_keeps_the_outcome_unknown`
