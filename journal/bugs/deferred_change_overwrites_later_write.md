# A change through the mount overwrites a later write of the API or gateway

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A change through the mount overwrites a later write of the API or gateway.
- **Cause:** The mount committed 100 ms or more after its reply, unconditionally.
- **Fix:** Commits and restores first wait for the mount's pending changes of their names. A call of the mount that overlaps the other write can still be committed after it.
- **Cost:** A thread switch per commit of a mounted member, and that wait; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_change_through_the_mount_precedes_a_later_write_of_another_interface`
