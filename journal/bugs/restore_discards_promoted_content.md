# `snapshot restore` chooses one content of a conflicted part if the other's writer was replaced and dropped

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After `promote` and `member drop` of one origin, reads of the table and of a scheduled snapshot give `conflict`.
  A restore without `--origin` succeeds with the other origin's content.
- **Cause:** `select_live_refs` passes the snapshot's hidden table to `TableWriters::is_live_origin`. No handover covers a hidden table, so
  the dropped origin has no successor, and yields.
- **Fix:** It passes the source table, as it does to `is_predecessor`.
- **Cost:** None.
- **Test:** `tests/system/regressions/maintenance/test_parts_of_dropped_members.py::test_restore_refuses_a_conflict_with_a_promoted_part`
