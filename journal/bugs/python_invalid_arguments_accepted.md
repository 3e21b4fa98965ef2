# The Python client stores invalid paths under other names, or drops them

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A path was cut at NUL, one with a final slash was omitted, and `""` uploaded the working
  directory.
- **Cause:** The client did not validate what tar cannot express, and let `ValueError` and `OSError` pass.
- **Fix:** Each of those raises `InvalidArgumentError`.
- **Cost:** A read of length 0 sends a HEAD request.
- **Test:** `tests/system/regressions/python_client/test_client_arguments.py::test_python_client_refuses_invalid_arguments`
