# A follower applies a new partial `REVOKE` of a materialized view's source only after about a second, if it does not follow that source

Severity: security. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower serves a materialized view to a user without a grant on its source.
- **Cause:** The follower's view had no source to authorize.
- **Fix:** Partial. The view names its source. If that is not followed, the view would fail the inserts of a local table
  with the source's name, also with `WHERE 0`, with another UUID, or through an `Alias`; a refreshable view checks no
  grant. So a view with an inner table is an `Alias` of that, and a view with `TO` names the absent table `SOURCE (not
  followed)`. A grant on the database covers both, even after a `REVOKE` of the source. The agent therefore reads
  `system.grants` at each load, and every second. While a partial `REVOKE` covers the source, or it may not read that
  table, the view names the real source, or is absent if a local table has that name. `REVOKE` makes no call to the
  mount, so a new one applies only after the next check and reload. Always naming the real source, unless a local table
  has its name, was tried: the first `INSERT` into such a new table failed with `TABLE_IS_PERMANENTLY_READ_ONLY`, and
  beside that table the delay would remain.
- **Cost:** Such an `Alias` requires a grant on the inner table, and such a view with `TO` one on the source's database
  or on that name. An `Alias` for a view with `TO` showed the target's other columns, and was reverted. Such views take
  one statement per second, and a reload when the member resumes its mount. Under such a `REVOKE`, inserts into a new
  local table of the source's name fail until the view is dropped. Speed was not measured.
- **Test:**
  `tests/system/regressions/test_follower_access_control.py::test_later_revoke_of_an_unfollowed_source_applies_to_its_view`,
  `tests/system/regressions/test_follower_access_control.py::test_materialized_view_requires_the_grant_on_its_source`
