# A dictionary whose load an outage fails stays failed

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A dictionary whose load an outage fails stays failed.
- **Cause:** ClickHouse keeps the error until the next period.
- **Fix:** The agent lists such errors every 3 s, and repeats the load.
- **Cost:** Two listings every 3 s. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_interrupted_reads.py::test_dictionary_loads_after_the_outage`
