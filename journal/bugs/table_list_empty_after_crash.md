# The table list loses tables while a crashed follower's source is unreadable

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** `/v1/tables` was 200 and empty after it had shown a table.
- **Cause:** The list did not check whether the relinks of the previous process were recovered.
- **Fix:** It fails transiently until they are. Lists of snapshots stay available.
- **Cost:** After a crash, one unreadable source blocks the table list.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_incomplete_follower_refuses_table_list`
