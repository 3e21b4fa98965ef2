# A writer that is replaced while paused in `ATTACH PARTITION` counts a part of its rows until the demotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** After the statement had failed, `count()` returned 6 of its 200 rows, which the pool never had. The error
  was `ENOENT`, which does not look transient.
- **Cause:** ClickHouse activates the parts one by one, and `count()` makes no call that the mount could refuse. The
  handover waited 2 s for the statement, and then aborted it. After a lapse, its remaining renames failed.
- **Same cause:** After a failover of one table of a `MOVE PARTITION`, the new writer published its pending refs, and the
  old one dropped those of the other table. That lost all 200 rows of the test, or left them in both tables.
- **Fix:** A statement with pending refs is never aborted after its first rename. A handover leaves the refs to the new
  writer, and the remaining renames succeed in the former writer's tree. A doubt or ClickHouse's next start publishes them.
- **Cost:** A rename waits for the outcome of a running handover, for at most 7 s.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_former_writer_answers.py::test_paused_former_writer_completes_its_attach`,
  `tests/system/regressions/clickhouse_promotion/test_former_writer_answers.py::test_failover_of_one_table_between_the_renames_of_a_move_keeps_each_row`
