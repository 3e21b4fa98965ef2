# A mutation that reads a followed table loses its parts, and never finishes

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A mutation that reads a followed table loses its parts, and never finishes.
- **Cause:** Covered parts were removed by the age of the queries in `system.processes`.
- **Fix:** Only the reference count in `system.parts` decides.
- **Cost:** Parts are released up to 5 s later. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_background_mutation_keeps_the_followed_parts_that_it_reads`
