# `backup` succeeds, and keeps an erased blob that a LIST omits

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `gc --erase`, a run whose listing of the copy omits the erased blob exits with 0. The bytes stay until a later run lists it.
- **Cause:** `ObjectCopier::list_missing_blobs` finds obsolete blobs only by one listing.
- **Fix:** Before it copies a blob, a run records its key in an inventory under the copy's `index/`. A later run deletes the obsolete blobs of both the listing and that inventory.
- **Cost:** A run reads and writes one object per 16,384 blobs, and writes the copy's state up to twice more. A failed run can leave one unused inventory, until a collector runs on the copy. Log objects, and blobs that only an earlier release or a damaged inventory has recorded, are still found by the listing alone.
- **Test:**
  `tests/system/regressions/maintenance/test_used_backups.py::test_successful_backup_has_no_unlisted_erased_blob`
