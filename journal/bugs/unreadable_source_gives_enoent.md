# A restarted follower's mount goes back in time while its source is unreadable

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A restarted follower's mount goes back in time while its source is unreadable.
- **Cause:** It lacked the API's check of the table's availability.
- **Fix:** Lookups, opens and listings make that check.
- **Cost:** They get `EAGAIN` meanwhile; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_table_of_an_unreadable_source_does_not_go_back`
