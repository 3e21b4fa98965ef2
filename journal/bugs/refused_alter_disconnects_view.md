# An outage that refuses `MODIFY QUERY` stops the materialized view

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** Inserts into the unchanged source skipped the view until ClickHouse restarted.
- **Cause:** The mount refused the definition's rename. ClickHouse had already connected the view to its new source, and
  does not revert that.
- **Fix:** The store is probed at the creation of `.sql.tmp`, and the definition is checked at its `fsync`. Both precede
  that change. If the rename still fails, the view is reloaded.
- **Cost:** None known; not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_view_keeps_its_source_after_a_refused_modify_query`
