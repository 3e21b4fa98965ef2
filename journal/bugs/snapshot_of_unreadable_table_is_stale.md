# A snapshot during throttling holds a state older than the member has shown

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** A follower shows a merge, is killed, and restarts while reads of its source's head are throttled. A listing gets 503, but a snapshot succeeds, with the state before the merge.
- **Cause:** `save_tables` (src/member/snapshots/snapshots.cc) never calls `get_table_availability`. Also suspected from the code: `attach_snapshot`, and scheduled snapshots.
- **Fix:** Both ways to create a snapshot, scheduled ones too, fail with the listing's transient error while
  the member may lack a state that it has shown.
- **Cost:** After a kill, a member takes no snapshot of all tables until it has read each source once. One of
  its own tables, by `--table`, is unaffected.
- **Test:** `tests/system/regressions/replication/test_delayed_sources.py::test_snapshot_does_not_save_a_stale_table`
