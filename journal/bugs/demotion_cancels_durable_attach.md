# `ATTACH PARTITION` in a demotion reports a cancellation, and takes effect

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run port of the system tests to ClickHouse's own HTTP handler.
- **Symptom:** In 7 of 17 runs of `test_paused_former_writer_completes_its_attach[False]`, the statement got
  `QUERY_WAS_CANCELLED`, although the new writer had its parts. A client that repeats an `ATTACH PARTITION ... FROM` duplicates rows.
- **Cause:** A demotion cancels the statements that wait for a mutation, because they would report success at the `DETACH`.
  It selected every `ALTER` of the table.
- **Fix:** An `ALTER` that has only commands on partitions or parts is not cancelled. It waits for no mutation.
- **Cost:** None.
- **Test:** `tests/unit/clickhouse/mutation_statements_test.cc`, and that system test in
  `tests/system/regressions/clickhouse_promotion/test_former_writer_answers.py`
