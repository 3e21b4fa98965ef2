# A follower does not check the grant on the source of a materialized view with `TO`, if it does not follow that source

Severity: security. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower serves a materialized view to a user without a grant on its source.
- **Cause:** The follower's view had no source to authorize.
- **Fix:** It names its source. If that is not followed, a view with an inner table is an `Alias` of that, because it would fail the inserts of a local table with the source's name.
- **Cost:** Such an `Alias` requires a grant on the inner table. For a view with `TO` it showed the target's other columns, and was reverted. Speed was not measured.
- **Test:** `tests/system/regressions/test_follower_access_control.py::test_materialized_view_requires_the_grant_on_its_source`
