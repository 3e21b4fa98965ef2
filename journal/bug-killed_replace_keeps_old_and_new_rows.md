# Without `--clickhouse-url`, a crash inside `REPLACE PARTITION` can leave the old and the new rows

Severity: wrong answer. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** The partition has both after the restart, as on a local disk. Repeating the statement corrects it.
- **Cause:** Up to the rename of the last new part, `REPLACE PARTITION` and `ATTACH PARTITION FROM` make the same calls.
  `ATTACH` is acknowledged then, so the new parts must be durable; only ClickHouse can tell whether the old ones must be
  dropped with them.
- **Fix:** None found. A skipped block number suggests a `REPLACE`, but a failed `INSERT` skips one too, so acting on it
  could drop acknowledged rows. Refusing the ambiguous case would refuse every `REPLACE PARTITION` without the agent.
  Neither was built.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_crash_inside_replace_partition_leaves_old_or_new_rows_without_an_agent`
