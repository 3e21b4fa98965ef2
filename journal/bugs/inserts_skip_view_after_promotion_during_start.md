# A new writer that starts during `promote` skips materialized views

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotions.
- **Symptom:** INSERTs were acknowledged, and the view's target lacked their rows.
- **Cause:** The starting server had read the view's placeholder, and then its source's real definition.
- **Fix:** A table that becomes own during a start is masked, and the agent loads it together with its views.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_no_insert_skips_its_view_after_a_handover_during_the_start`
