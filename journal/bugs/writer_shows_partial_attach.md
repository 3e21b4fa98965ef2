# ClickHouse's own, also on a local disk: a query on the writer can see only some parts of a running `ATTACH PARTITION`

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test.
- **Symptom:** During an `ATTACH PARTITION` of 100 parts of one row, `count()` returned values between 0 and 100 in 14 of
  16 runs. The count is complete when the statement returns. Without the pool, on a local disk, 11 of 16 runs had such a value.
- **Cause:** ClickHouse activates each part at its rename, and `count()` makes [no call that the mount could delay](../former-writer.md#choice).
- **Fix:** Not attempted. The [promise](../../docs/promises.md) is only the atomicity of a local disk.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_attach_visibility.py::test_writer_counts_all_rows_of_a_running_attach_or_none`
