# `RESET SETTING storage_policy` makes a local table pooled, without its rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** Followers showed only later rows, and the writer's next start failed with `UNKNOWN_DISK`.
- **Cause:** `DefinitionChecker` accepted a change from local to pooled.
- **Fix:** It refuses that change. ClickHouse keeps the refused policy in memory, so the mount also refuses the table's
  directory.
- **Cost:** After the refusal, inserts fail until `DETACH` and `ATTACH`, or a restart.
- **Test:** `tests/system/regressions/clickhouse_disk/test_table_placement.py::test_reset_setting_cannot_make_a_local_table_pooled`
