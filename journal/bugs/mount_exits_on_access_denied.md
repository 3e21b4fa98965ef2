# A status 403 from the store ends a member with a mount

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A status 403 from the store ends a member with a mount.
- **Cause:** The mount took it for a permanent error.
- **Fix:** It is retried like an outage. A retry alone failed, because a staged part keeps its error, so parts are staged again.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_commit_outlasts_denied_access`
