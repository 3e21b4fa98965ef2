# Frequent appends, a partition and a restart end the member, and lose the last appends

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** Frequent appends, a partition and a restart end the member, and lose the last appends.
- **Cause:** A file that was written during its commit kept extents of the replaced version, whose pin a lapse ends.
- **Fix:** Each commit rebases the live file and its pending versions onto the committed one. A first attempt compared extents by pointer, and failed.
- **Cost:** A scan of the changed files' extents per commit; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_appends_outlast_a_partition_and_a_restart`
