# `blobpool drop TABLE '[1,2]'` drops the parts `1` and `2`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Exit status 0, with other parts dropped. `--replace`, follow rules and their TOML keys were
  affected too.
- **Cause:** CLI11 expands a bracketed value into a list, and interprets `{}`, `%%` and `++`.
- **Fix:** `parse_literal_arguments` appends a NUL to such arguments, and a transform of every option removes
  it. Values of the configuration file take the same path.
- **Cost:** A list in one string is now one value.
- **Test:** `tests/system/regressions/python_client/test_client_arguments.py::test_names_on_the_command_line_are_literal`
