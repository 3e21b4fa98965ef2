# Without `--clickhouse-url`, a crash inside `REPLACE PARTITION` can leave the old and the new rows

Severity: wrong answer. Status: open.

- **Found by:** the project's earlier tests; an independent, model-run test reproduced it.
- **Symptom:** The partition has both after the restart, as on a local disk. Repeating the statement corrects it.
- **Cause:** Up to the rename of the last new part, `REPLACE PARTITION` and `ATTACH PARTITION FROM` make the same calls.
  `ATTACH` is acknowledged then, so the new parts must be durable; only ClickHouse can tell whether the old ones must be
  dropped with them.
- **Fix:** None exists without asking ClickHouse. Under `strace`, `REPLACE PARTITION 1` and `REPLACE PARTITION 3, ATTACH
  PARTITION 1`, whose partition 3 is empty, made the same calls with the same names, up to the rename after which the
  second is acknowledged. A crash there must keep the old rows of the second statement. Refusing that sequence would
  refuse every `REPLACE PARTITION` without the agent.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_crash_inside_replace_partition_leaves_old_or_new_rows_without_an_agent`
