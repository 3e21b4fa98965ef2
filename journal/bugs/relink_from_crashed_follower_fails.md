# A relink from a crashed follower fails if the source of its table has since dropped the part, or is damaged

Severity: other. Status: open.

- **Found by:** an independent, model-run audit of the limits that the manual and the journal record.
- **Symptom:** The relink stays `unproven`, although the crashed follower retains the part. Only the drop has a test.
- **Cause:** The check against [stale relinks](relink_from_follower_is_stale.md) cannot tell whether the follower
  showed the drop before its crash. [An earlier fix](relink_from_crashed_member_fails.md) covers only tables that do
  not depend on that source.
- **Fix:** Not attempted. The follower would have to record how far it has shown each source's log.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/replication/test_relink_from_crashed_member.py::test_relink_from_crashed_follower_whose_source_drops_the_part_later`
