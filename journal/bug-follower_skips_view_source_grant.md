# A follower serves a materialized view to a user without a grant on its source

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower serves a materialized view to a user without a grant on its source.
- **Cause:** The follower's view had no source to authorize.
- **Fix:** It names its source. If that is not followed, the view is an `Alias` of its target, because it would fail the inserts of a local table with the source's name.
- **Cost:** Such an `Alias` requires a grant on the target. Speed was not measured.
- **Test:** `tests/system/regressions/test_follower_access_control.py::test_materialized_view_requires_the_grant_on_its_source`
