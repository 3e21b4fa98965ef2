# A command with `--json` aborts if its output is on a full disk

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `blobpool ls --json > /dev/full` ended with SIGABRT.
- **Cause:** `report_error` wrote to the failed output with a function that throws.
- **Fix:** It ignores failures of its own writes.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/system/regressions/python_client/test_client_arguments.py::test_json_command_fails_normally_if_its_output_is_full`
