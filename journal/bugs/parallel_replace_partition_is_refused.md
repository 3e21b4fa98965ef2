# `REPLACE PARTITION` always fails inside `PARALLEL WITH`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the removal of provisional parts. No release has it.
- **Symptom:** The statement fails with "Resource temporarily unavailable", without effect, and so does each retry.
- **Cause:** The mount accepted only a thread that exactly one query lists. The outer query and all its statements list the same threads.
- **Fix:** The mount reads only the `ALTER`s that list the thread, and requires that they agree on the command.
- **Cost:** None. A `REPLACE PARTITION` can still fail while an `ALTER` with other commands runs in the same `PARALLEL WITH`.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_parallel_statements_replace_their_partitions`
