# `backup` succeeds, and keeps an erased blob that a LIST omits

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `gc --erase`, a run whose listing of the copy omits the erased blob exits with 0. The bytes stay until a later run lists it.
- **Cause:** `ObjectCopier::list_missing_blobs` finds obsolete blobs only by one listing.
- **Fix:** not attempted. A run could compare its blobs with those of the previous one.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_used_backups.py::test_successful_backup_has_no_unlisted_erased_blob`
