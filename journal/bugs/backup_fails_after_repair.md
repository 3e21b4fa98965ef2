# `backup` still fails with `corrupt` after the `repair` that it asks for

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `repair` has dropped a part whose manifest is lost, `backup` fails with "the pool index has a wrong count" until the collector's next round, which takes up to a grace window.
- **Cause:** The drop of an unreadable manifest leaves its blobs counted in the private index, and `update_index` does not then build a full one.
- **Fix:** An incremental build whose result is inexact is repeated as a full one.
- **Cost:** That run reads every manifest.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_updates.py::test_backup_succeeds_after_a_repair`
