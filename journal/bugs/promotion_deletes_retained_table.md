# A promotion deletes other members' retained replicas of a table that the new writer has dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A member follows a spare, gets its table, and removes the rule, so the parts belong to it. The spare
  drops the table, and is later promoted from that member, or from one that it follows. `promote` does not list the
  table, but the member drops its parts, which are the last refs. The released programs keep them.
- **Cause:** Since [the fix for dropped names](promotion_omits_name_of_dropped_table.md), `plan_pattern()` covers
  the table, so the old writer and its followers replay the spare's drops. `preview_promotion()` does not set
  `unused_tables`, so the check for dropped replicas omits the table.
- **Fix:** That fix is undone. Checking the old writer's parts would not protect a reader.
- **Cost:** Not measured.
- **Since then:** A promotion covers only the old writer's entries in the catalog. If the new writer creates the table again, its drops reach
  those members, since they follow it for that table.
- **Test:**
  `tests/system/regressions/replication/test_promotion_with_retained_replicas.py::test_old_writer_keeps_table_that_the_new_writer_has_dropped`
