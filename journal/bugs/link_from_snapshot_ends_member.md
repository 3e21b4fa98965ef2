# Deleting a snapshot after a hard link from it ends the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** Deleting a snapshot after a hard link from it ends the member.
- **Cause:** The link referred to a part that nothing pins.
- **Fix:** The link copies the bytes to the spool.
- **Cost:** Spool space for the file; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_link_from_a_snapshot_outlasts_the_snapshot`
