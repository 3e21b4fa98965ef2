# `cat` does not retry a download that breaks before its first byte

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Exit status 75 at once, when a proxy closed the connection after the header.
- **Cause:** `download_file` failed on any attempt without progress.
- **Fix:** It shares `RetrySchedule` with `Client::send`.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/python_client/test_client_arguments.py::test_download_is_repeated_if_it_breaks_before_its_first_byte`
