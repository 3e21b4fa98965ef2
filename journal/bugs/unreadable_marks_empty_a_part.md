# A writer's embedded ClickHouse deletes a part whose marks it could not read at a load

Severity: lost data. Status: fixed.

- **Found by:** a model-run execution of the outage tests on a loaded machine, in which one `ATTACH TABLE` left a table without rows.
- **Symptom:** After an `ATTACH` in an outage, or a start with a damaged marks file, `count()` returned 0 of 200,000 rows, and the part left the pool.
- **Cause:** A load counts the marks up to the end of their file. The embedded build takes a failed read for that end, so the part has no rows,
  and ClickHouse removes empty parts. In an outage, the agent had 100 ms to fail the load's next `open`. With damage, nothing failed it.
- **Fix:** The mount records a failed read of a part's marks, and fails the same load's `open` of `default_compression_codec.txt` with that errno.
  That needs neither the agent nor a timer. Letting the agent decide it with the read was built first, and did not cover a start.
  Fetching the marks at each `open` would have changed every `SELECT`.
- **Cost:** After a query's failed read of marks, a program that opens that file before the part's `checksums.txt` gets the error once.
  A part of a ClickHouse that did not write that file is not covered. On a follower, the agent reads the marks before a load.
- **Test:** `tests/system/regressions/clickhouse_agent/test_unreadable_marks.py`
