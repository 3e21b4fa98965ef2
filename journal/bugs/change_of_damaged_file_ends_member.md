# A rename, chmod or link of a damaged file ends the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A rename, chmod or link of a damaged file ends the member.
- **Cause:** The commit was the first to read the manifest, and its permanent error ends the log.
- **Fix:** These calls read the reused manifests first, and fail with `EIO`. A damaged directory marker is written again.
- **Cost:** One manifest read per reused ref, in the call; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_change_of_a_damaged_file_is_refused`
