# An interrupted `export` leaves partial files, and blocks its repetition

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** After Ctrl-C, a hidden staging directory made the target "not empty".
- **Cause:** Only a scope guard removed it.
- **Fix:** SIGINT and SIGTERM remove it before they end the process. SIGKILL still leaves it.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/python_client/test_client_arguments.py::test_interrupted_export_leaves_no_file`
