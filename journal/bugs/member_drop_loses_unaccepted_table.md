# One `member drop` of both members of a pending move deletes the table without `--discard-tables`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the catalog, before its release.
- **Symptom:** `db2` dies during its promotion from `db1`, before it has copied a part, and `db1` is stopped. The drop of either
  was refused with the advice to name the other too. `member drop db1 db2` then succeeded, and deleted the only copy.
- **Cause:** The check for a member's tables looked for parts in the writer's own namespace. The catalog already names `db2` as the writer,
  but the parts were in `db1`. The checks of replicas and of pending moves cover only the remaining members.
- **Fix:** A departing member also writes the tables that it has yet to accept from another departing member.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_both_members_of_a_pending_move_are_dropped_only_with_an_option`
