# A lapse during ATTACH PARTITION FROM a table that is dropped meanwhile can end the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A lapse during ATTACH PARTITION FROM a table that is dropped meanwhile can end the member.
- **Cause:** The collector deletes the source's blobs, and the commit fails permanently.
- **Fix:** If a commit group's content is lost, the commit log rejects its table's pending updates, as after a handover.
  The statement fails as a whole, and the agent reloads the table.
- **Cost:** The table's concurrent statements fail too. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_member_outlasts_the_copy_of_a_collected_part`
