# With `empty_result_for_aggregation_by_empty_set = 1` in its profile, the agent attaches no table

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower lacks every table, with "ClickHouse sent the unexpected reply". With
  `output_format_tsv_crlf_end_of_line = 1`, `promote` instead refuses a pooled materialized view as local.
- **Cause:** `kListingSettings` in `connection.cc` overrides neither setting, so a `SELECT count()` without matches has
  no row, and lines end in a carriage return.
- **Fix:** The listings override both settings.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_profile_result_settings.py::test_follower_attaches_tables_with_empty_results_for_empty_sets`
