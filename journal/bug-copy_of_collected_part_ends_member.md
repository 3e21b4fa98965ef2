# A lapse during ATTACH PARTITION FROM a table that is dropped meanwhile can end the member

Severity: crash. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A lapse during ATTACH PARTITION FROM a table that is dropped meanwhile can end the member.
- **Cause:** The collector deletes the source's blobs, and the commit fails permanently.
- **Fix:** not attempted. Proposed: reject the commit group, and reload its table.
- **Test:** `tests/system/regressions/test_mount_statements.py::test_member_outlasts_the_copy_of_a_collected_part`
