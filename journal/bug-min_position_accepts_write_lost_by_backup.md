# After a start from a backup, `min_position` accepts the position of a write that the copy lacks

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A client has the position of an insert that followed the last backup. Once the member has committed as many transactions on the copy, a read with that `min_position` succeeds without the part.
- **Cause:** A position is a namespace and a sequence, and the copy reuses the sequences that follow its head.
- **Fix:** not attempted. The first mount on a copy could skip sequences and record a gap that `min_position` refuses.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_used_backups.py::test_read_on_a_backup_reflects_its_min_position_or_fails`
