# `backup` cannot update a copy that has lost a log object of a member whose log has advanced there

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A member on the copy committed a transaction that changed no ref, and its log objects were then deleted. `backup` exits with 75 after a minute, and
  neither replaces them nor advises another prefix.
- **Cause:** `check_changes` in `src/gc/round/backup_use.cc` returns the `unproven` of `load_summary`, although the member is stopped and the object is lost.
- **Fix:** Partial. `read_unused_heads` fails at once with `corrupt`, and advises another prefix, if the heads still name the same log objects.
- **Still open:** The update is still refused, although no ref has changed in the copy.
- **Cost:** Such a copy is still not updated. Only the lost log could show that its transactions changed no ref, and an update would
  delete the blobs of any insert.
- **Test:** `tests/system/regressions/maintenance/test_updates_of_read_backups.py::test_backup_replaces_lost_log_objects`
