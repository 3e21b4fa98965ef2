# A ClickHouse table whose name is not UTF-8 ends the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A ClickHouse table whose name is not UTF-8 ends the member.
- **Cause:** The file name was validated before it was decoded.
- **Fix:** The rename of a definition refuses such a name.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_name_that_is_not_utf8_is_refused`
