# `backup` succeeds, and keeps a damaged log object in the copy

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** `fsck --deep` finds a damaged segment in the copy, so that member's refs are unreadable. Every later run exits with 0 and leaves it, although the pool has the intact object.
- **Cause:** `ObjectCopier::copy_log_objects` takes every listed key for intact, and `fsck` records only damaged blobs.
- **Fix:** Each run reads and verifies the log objects and node packs that it needs in the copy, and replaces
  the damaged ones.
- **Cost:** One GET of each such object in every run. Not measured.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_updates.py::test_backup_replaces_a_damaged_log_object`
