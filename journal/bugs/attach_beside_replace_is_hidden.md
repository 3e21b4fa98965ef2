# Followers omit an `ATTACH PARTITION` that shares its `ALTER` with a `REPLACE PARTITION`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse's plain use.
- **Symptom:** A follower lacked the acknowledged rows until the writer read them, and reported itself current.
- **Cause:** With both commands in the statement, the mount could not tell which one published the parts, and left them
  provisional.
- **Fix:** While parts are provisional, the mount asks ClickHouse every 500 ms whether their statement has ended.
- **Cost:** Such parts reach followers up to 500 ms later than others. Not measured.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_follower_shows_a_partition_that_is_attached_beside_a_replacement`
