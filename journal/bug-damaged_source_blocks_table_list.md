# After a kill, a member cannot list its own tables while the head of a member that it follows is damaged

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** `GET /v1/tables` answers 503, even for a prefix that no follow rule matches. The parts stay readable. The released programs list the tables.
- **Cause:** A regression: `Follower::get_catalog_availability` ignores the prefix and the filter of the source.
- **Fix:** not attempted. Check only the sources whose filter can match the prefix.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_false_refusals.py::test_killed_follower_lists_tables_that_no_follow_rule_matches`
