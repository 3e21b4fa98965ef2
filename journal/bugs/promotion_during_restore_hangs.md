# A promotion during the restore or reload of a table hung the restore, and left the table absent on the former writer

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The restore never returned, and blocked all later ones. Once it ended, the former writer answered
  `UNKNOWN_TABLE` permanently. The generated SQL test found the same during the reload of a table in doubt.
- **Cause:** The handover passed the table to the demoter again, and nothing replaced it a second time. It also removed
  the `.sql` file, which failed the pending EXCHANGE. The agent then attached the follower's table a second time under
  one UUID, and that ATTACH left a file that failed all later ones.
- **Fix:** A suspended table is passed to the demoter only once. A failed EXCHANGE is repeated with a new follower's
  table, and the demoter detaches the table only after three failures, without attaching another first.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_demoted_tables.py::test_promotion_ends_concurrent_restore`
