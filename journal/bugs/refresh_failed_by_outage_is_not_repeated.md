# A refreshable view whose refresh an outage fails stays stale until its next period

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** An outage of 30 s outlasts a refresh and its 2 default retries. After the recovery, the view keeps its
  previous rows, or none, until the next period, although everything should resume by itself.
- **Cause:** `kRefreshListing` in `failed_loads.cc` selects only refreshes that a placeholder has failed. The listing of
  dictionaries also matches the errors of an outage.
- **Fix:** The agent repeats a refresh that has failed with the error of an outage. A view with `APPEND` waits for its
  next period, because the failed refresh can have stored rows.
- **Cost:** One more listing every 3 s. Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_refresh_after_outage.py::test_refreshable_view_is_current_after_an_outage`
