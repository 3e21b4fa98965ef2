# A slow `repair` fails with `not_found` if a member restarts and its previous checkpoint is collected

Severity: other. Status: fixed.

- **Found by:** the simulator, with `--seed 4317930` at 43652a99 (`permanent_error_in_maintenance`).
- **Symptom:** `repair` reads the refs of a member without a lease, to drop its lost parts. Meanwhile the member mounts and writes a checkpoint,
  and the collector deletes the previous one. The repair fails with a permanent `not_found` for a log object that no head names any more.
- **Cause:** `make_replacing_transaction` scans the head that `change_namespace` has read. Unlike `scan_current_head`, neither
  rereads the head after `not_found`.
- **Fix:** After `not_found`, `change_namespace` reads the head again, and retries if it has changed.
- **Cost:** None.
- **Test:** `tests/system/regressions/maintenance/test_repair_during_remount.py`
