# A stalled DELETE of a backup's own collector removes a blob after the next successful run

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A follower that is stopped in the pool runs on the copy and applies a drop, so the copy's collector deletes a blob that the pool still needs. The DELETE stalls, the follower stops, and `backup` succeeds. The DELETE then lands, and the copy has a ref to a missing blob until the next run. The emulator's `stall` of 15 s suffices.
- **Cause:** A delete is safe at any delay only because a dead key is never named again. An update names such keys again.
- **Fix:** not attempted. A run could refuse a copy whose collector has unfinished deletes of blobs that it needs.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_used_backups.py::test_updated_backup_survives_a_delete_of_its_collector`
