# After a kill, a member cannot list its own tables while the head of a member that it follows is damaged

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** `GET /v1/tables` answers 503, even for a prefix that no follow rule matches. The parts stay readable. The released programs list the tables.
- **Cause:** A regression: `Follower::get_catalog_availability` ignores the prefix and the filter of the source.
- **Fix:** Only a source whose filter can match the prefix blocks the list. A list that can include its tables stays a
  transient error after a crash, because it could lack a table that the member has shown.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/server/test_false_refusals.py::test_killed_follower_lists_tables_that_no_follow_rule_matches`
