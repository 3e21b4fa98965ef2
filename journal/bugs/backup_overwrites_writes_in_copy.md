# `backup` overwrites a copy that has acknowledged writes

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A run deleted an insert whose writer had been dropped in the copy, and a snapshot; a part that
  was dropped there returned.
- **Cause:** The check read only each member's own entry in its version vectors, and skipped dropped members.
- **Fix:** A namespace's summary records its newest own change of refs, and a run records the original's
  dropped members. A later change, a replica of one, or another dropped member is `conflict`.
- **Cost:** Two optional fields in stored objects. A scheduled snapshot in the copy now prevents its update. A
  first attempt scanned the log instead, and refused a copy that had only been read, once its log was trimmed.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_consistency.py::test_backup_refuses_a_copy_only_if_it_has_been_changed`
