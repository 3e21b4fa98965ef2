# A follower ignores a partial `REVOKE` of the source of a materialized view with `TO`, if it does not follow that source

Severity: security. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower serves a materialized view to a user without a grant on its source.
- **Cause:** The follower's view had no source to authorize.
- **Fix:** Partial. It names its source. If that is not followed, the view would fail the inserts of a local table with
  the source's name. A view with an inner table is then an `Alias` of that, and a view with `TO` names the absent table
  `SOURCE (not followed)`. A grant on the whole database covers that name, also after a `REVOKE` of the source.
- **Cost:** Such an `Alias` requires a grant on the inner table, and such a view with `TO` one on the source's database
  or on that name. An `Alias` for a view with `TO` showed the target's other columns, and was reverted. Speed was not
  measured.
- **Test:**
  `tests/system/regressions/test_follower_access_control.py::test_materialized_view_requires_the_grant_on_its_source`
