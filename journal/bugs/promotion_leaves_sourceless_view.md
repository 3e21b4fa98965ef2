# After a promotion, INSERTs into a re-created or restored source skip its materialized view

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A view's source is dropped, and all tables are promoted. `promote` moves the view's target, and reports
  that the view stays. The new writer then creates or restores the source. It shows the view, but its acknowledged
  INSERTs never reach the target. Without the promotion, they do.
- **Cause:** The promotion takes an absent source for a table that cannot move, and nothing refuses a new table that a
  followed view names as its source.
- **Fix:** A view whose source is absent moves, unless the database of that source is local.
- **Cost:** not measured.
