# `snapshot restore --to-table` with the source's name drops parts

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The restore dropped a newer part instead of failing with `conflict`.
- **Cause:** The check exempted equal names.
- **Fix:** The exemption is removed.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_planning.py::test_restore_to_the_name_of_its_source_drops_no_part`
