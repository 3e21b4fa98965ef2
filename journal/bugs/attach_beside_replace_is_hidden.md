# Followers omit an `ATTACH PARTITION` that shares its `ALTER` with a `REPLACE PARTITION`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** A follower lacked the acknowledged rows until the writer read them, and reported itself current.
- **Cause:** With both commands in the statement, the mount could not tell which one published the parts, and left them
  provisional.
- **Fix:** The mount first polled for the statement's end. It now [refuses such an `ALTER`](../required-agent.md), and
  no part is provisional.
- **Cost:** The commands need separate statements.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_alter_with_replace_and_attach_partition_has_no_effect`
