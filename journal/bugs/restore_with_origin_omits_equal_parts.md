# A restore with `--origin` omits the rows of a part that another writer has with equal content

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Two writers have a ClickHouse table of one name, and one equal part. A copy of the second writer's table from their reader's
  snapshot lacks that part's rows. Release 91f9ec8 has the bug too.
- **Cause:** `copy_table` ignored the origin unless the contents differed, so the ref had the UUID of the other table.
- **Fix:** It takes the ref of that origin whenever there is one.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_with_origin.py::test_copy_of_one_origin_has_exactly_its_rows`
