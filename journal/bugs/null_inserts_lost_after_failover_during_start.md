# A former writer that starts during a failover discards INSERTs into a Null table

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotions.
- **Symptom:** INSERTs were acknowledged, and no table got their rows.
- **Cause:** The starting server had read the source's real definition, and then the view's placeholder. Such an INSERT makes no call on the mount.
- **Fix:** The starting server still loads the views that were its own, so the INSERT fails at their targets.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_no_insert_skips_its_view_after_a_handover_during_the_start`
