# `repair` drops a part that a member has in its disk cache

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After a restart, the repair reported a lost manifest that was in the state directory.
- **Cause:** The search for a manifest covered only memory.
- **Fix:** It reads the manifest files too.
- **Cost:** One file read for each damaged manifest.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_copies.py::test_repair_finds_a_manifest_that_is_cached_only_on_disk`
