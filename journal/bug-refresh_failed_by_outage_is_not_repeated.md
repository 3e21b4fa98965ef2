# A refreshable view whose refresh an outage fails stays stale until its next period

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** An outage of 30 s outlasts a refresh and its 2 default retries. After the recovery, the view keeps its
  previous rows, or none, until the next period, although everything should resume by itself.
- **Cause:** `kRefreshListing` in `failed_loads.cc` selects only refreshes that a placeholder has failed. The listing of
  dictionaries also matches the errors of an outage.
- **Fix:** Not attempted. Proposed: use `kTransientErrorPattern` for views without `APPEND`. Until then, set
  `refresh_retries = -1`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_refresh_after_outage.py::test_refreshable_view_is_current_after_an_outage`
