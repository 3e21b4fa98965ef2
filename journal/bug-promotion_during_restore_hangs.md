# After a promotion during its restore, a table can stay absent on the former writer

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The restore never returned, and blocked all later ones. It now ends, but the former writer then answered
  `UNKNOWN_TABLE` for as long as the test waited.
- **Cause:** The handover passed the table to the demoter again, and nothing replaced it a second time. The cause of the
  absence is unknown.
- **Fix:** Partial. A suspended table is passed to the demoter only once, which ends the hang.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_demoted_tables.py::test_promotion_ends_concurrent_restore`
