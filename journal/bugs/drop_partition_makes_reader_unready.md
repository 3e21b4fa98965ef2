# `DROP PARTITION` reloads a follower's whole table, and every reader fails `/readyz?read` together

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run measurement of a fleet at scale.
- **Symptom:** Dropping one of 15,000 parts loaded 15,002 on each reader. Dropping one partition in each of 1,000 tables
  loaded all 100,000 parts, and no reader was ready for 39 s.
- **Cause:** A follower keeps the empty part that the writer drops, because no refresh removes a part. That pinned its
  blob, so the table was reloaded after 15 s. One table that was 5 s behind then failed the server's only read check.
- **Fix:** The view gets a copy of the empty part's files, which pins nothing. [The check](../reader-readiness.md) does
  not count the time of a load that every reader needs.
- **Cost:** About 2 KB of the member's memory and journal for each empty part, until the table's next reload.
- **Test:** `tests/system/regressions/clickhouse_agent/test_retained_empty_parts.py`, `tests/system/regressions/clickhouse_agent/test_table_readiness.py`
