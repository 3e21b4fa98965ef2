# An outage makes a `DELETE` with a subquery delete rows that do not match

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** An outage makes a `DELETE` with a subquery delete rows that do not match.
- **Cause:** A failed read barred only the mutation of the part that had the file. Other parts used the subquery's default values.
- **Fix:** Before a read fails, the mount refuses the results of every running mutation, for all parts, until none of its tasks runs.
- **Cost:** Unrelated mutations are repeated. While a local table is mutated, reads wait instead of failing. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_interrupted_delete_fails_and_then_deletes_the_matching_rows`
