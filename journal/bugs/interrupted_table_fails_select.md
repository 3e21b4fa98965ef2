# After a member restart had cancelled a handover, SELECTs of a MergeTree table failed until its reload

Severity: other. Status: fixed.

- **Found by:** the generated SQL test, with `restart_members_in_promotion`.
- **Symptom:** A SELECT failed with "Resource temporarily unavailable", although the store was available.
- **Cause:** A table that has refused a change during a cancelled handover is in doubt, and no file of a table in doubt
  could be opened.
- **Fix:** The committed parts of such a table stay readable, as they do if the handover succeeds. After an abandoned or
  reverted commit, they do not.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_disk/test_refused_statements.py::test_select_continues_during_the_reload_after_a_cancelled_handover`
