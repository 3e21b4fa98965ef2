# A native client's long query keeps its table read-only after a failback or a reload, until it ends

Severity: hang. Status: open.

- **Found by:** the model that fixed [the same for other queries](old_query_delays_failback.md).
- **Symptom:** The table refuses inserts, and the health names the `query_id`. Other tables are unaffected.
- **Cause:** The query holds the table's previous instance. The agent does not cancel it: if its pipeline has just finished, ClickHouse
  [discards the unsent rows and reports success](../reader-identification.md).
- **Fix:** None. Run `KILL QUERY`. A second instance with the same UUID could run beside the first in another database, but an `INSERT` that
  still holds the first would write parts with outdated block numbers.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_reload_beside_long_query.py::test_table_in_doubt_becomes_writable_beside_its_long_native_query`
