# `promote` omits the staging directories of a table without refs

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `promote` omits the staging directories of a table without refs.
- **Cause:** The drain covered only tables with refs.
- **Fix:** It covers every read-only table.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_promotion_publishes_the_staging_directory_of_a_new_table`
