# An outage of an unrelated source makes a formerly followed table read-only, and the mount keeps it so

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** After `follow remove`, a table was writable. While another source that never had the table was throttled,
  the gateway answered 403 and the mount `EROFS`, which are permanent errors. After the outage the API reported the
  table as writable, but the mount still gave `EROFS`.
- **Cause:** A regression of commit 7351b92. `SourceFollower::has_table()` returns true for an unreadable source instead
  of a transient error, and `TableAccessCache` keeps that answer.
- **Fix:** `has_table()` returns a transient error.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_unreadable_source.py::test_table_is_writable_after_outage_of_unrelated_source`
