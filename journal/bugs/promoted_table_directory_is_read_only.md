# The new writer cannot change or rename a promoted table's directory

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The new writer cannot change or rename a promoted table's directory.
- **Cause:** Its marker is a ref of the old writer's private table.
- **Fix:** The table's access decides, and a change hides the foreign marker.
- **Cost:** After a rename, a restart shows that marker as an empty directory; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_root_entries.py::test_directory_of_a_table_is_writable_exactly_on_its_writer`
