# An idle follower keeps a dropped table's rows in the bucket

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An idle follower keeps a dropped table's rows in the bucket.
- **Cause:** The follower retained a dropped empty part, which pins its blob, until 16 had accumulated.
- **Fix:** The table is reloaded 15 to 25 s after it first retains a part.
- **Cost:** At most one more reload in that time. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_idle_follower_releases_the_empty_part_of_a_dropped_partition`
