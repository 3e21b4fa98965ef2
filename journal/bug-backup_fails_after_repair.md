# `backup` still fails with `corrupt` after the `repair` that it asks for

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `repair` has dropped a part whose manifest is lost, `backup` fails with "the pool index has a wrong count" until the collector's next round, which takes up to a grace window.
- **Cause:** The drop of an unreadable manifest leaves its blobs counted in the private index, and `update_index` does not then build a full one.
- **Fix:** not attempted. Repeat the build as a full one if its result is inexact.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_backup_updates.py::test_backup_succeeds_after_a_repair`
