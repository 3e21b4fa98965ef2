# After a start from a backup, `min_position` accepts the position of a write that the copy lacks

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A client has the position of an insert that followed the last backup. Once the member has committed as many transactions on the copy, a read with that `min_position` succeeds without the part.
- **Cause:** A position is a namespace and a sequence, and `PositionTracker` accepted every sequence up to the newest, including those that the first mount on the copy has skipped.
- **Fix:** A position in a gap of the member's own history gives `unproven`. A follower in a restored pool reads that first gap from the origin's summary.
- **Cost:** One read of a head and a summary per origin and process, only in a restored pool. A client retries the error until its own timeout. A summary keeps 32 gaps, so the position is accepted again after 32 further mounts, or once its member is dropped. Writes that the original accepts after the start on the copy are not covered.
- **Test:**
  `tests/system/regressions/maintenance/test_used_backups.py::test_read_on_a_backup_reflects_its_min_position_or_fails`
