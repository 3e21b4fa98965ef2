# `backup` fails with a transient error if the copy has lost a log object of a member whose log has advanced there

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A member on the copy committed a transaction that changed no ref, and its log objects were then deleted. `backup` exits with 75 after a minute, and
  neither replaces them nor advises another prefix.
- **Cause:** `check_changes` in `src/gc/round/backup_use.cc` returns the `unproven` of `load_summary`, although the member is stopped and the object is lost.
- **Fix:** Not attempted. The lost summary is the only evidence that the member has not written in the copy, so an update could overwrite
  its writes. Use another prefix.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_updates_of_read_backups.py::test_backup_replaces_lost_log_objects`
