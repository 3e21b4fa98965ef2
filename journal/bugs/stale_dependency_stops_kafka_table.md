# After a server's restart and its later promotion, a `Kafka` table can consume nothing

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a Kafka pipeline through failovers, after 2 of 10 restarts.
- **Symptom:** The new writer created no consumer, and nothing reported it. That lasted through further promotions, until ClickHouse
  restarted. No message was lost. `system.tables` listed an absent view in `.blobpool` as a dependent of the table.
- **Cause:** A `Kafka` table consumes only while all its dependents exist. By ClickHouse's source, `EXCHANGE` takes a source's
  dependencies, and restores them afterwards. After a start, the agent exchanges the placeholders of a source and of its view
  concurrently, so the dependency of the view's scratch name can return after the view has left that name.
  In a later occurrence, the query log showed the two statements overlap by 2 ms, and the fix removed the dependency.
  The test creates that state with a `RENAME`.
- **Fix:** The promotion of a view already drops the retired views of its source. For each dependency that remains, it now attaches and drops a
  view of that name. Ordering the two exchanges would not suffice, since the `DROP` of a retired view can overlap with an exchange too.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_stale_view_dependency.py`
