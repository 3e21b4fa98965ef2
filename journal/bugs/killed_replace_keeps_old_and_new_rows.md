# Without `--clickhouse-url`, a crash inside `REPLACE PARTITION` can leave the old and the new rows

Severity: wrong answer. Status: fixed.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** The partition has both after the restart, as on a local disk. Repeating the statement corrects it.
- **Cause:** Up to the rename of the last new part, `REPLACE PARTITION` and `ATTACH PARTITION FROM` make the same calls.
  `ATTACH` is acknowledged then, so the new parts must be durable; only ClickHouse can tell whether the old ones must be
  dropped with them.
- **Fix:** [ClickHouse's disk requires the agent](../required-agent.md). The first rename fails unless ClickHouse has
  identified the statement, and the replaced parts are known. That also covers a ClickHouse that does not answer, and
  one `ALTER` with both commands, which had the bug despite an agent.
- **Cost:** Such an `ALTER` is refused, and a `REPLACE PARTITION` can need a retry.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_alter_with_replace_and_attach_partition_has_no_effect`,
  `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_crash_inside_replace_partition_leaves_old_or_new_rows`,
  `tests/system/test_clickhouse_local_databases.py::test_member_without_an_agent_refuses_to_change_clickhouses_disk`,
  `tests/unit/clickhouse/statement_model_test.cc`
