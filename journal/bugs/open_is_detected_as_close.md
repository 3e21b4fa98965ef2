# A commit during a truncating `open` on the mount can replace the file's old content by an empty file

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of the mount and the gateway.
- **Symptom:** One process opens a file with `O_WRONLY | O_TRUNC` while the mount commits another change, or a snapshot is
  created. The pool has an empty file until the `close`, and keeps it if the member and its state directory are lost
  before that. A loop of rewrites alone gave an empty object in 11 of 1,101 gateway reads. Release 91f9ec8 passes the test.
- **Cause:** Since [the detection of closes without a write](close_without_write_is_not_detected.md), `reply_open()`
  adds the handle to `handle_users`. The kernel installs the descriptor only after that reply, so
  `flush_closed_handles()` can find none in `/proc`, and flushes the truncation.
- **Fix:** That detection is removed.
- **Cost:** The bug that it had fixed is open again.
- **Test:**
  `tests/system/regressions/maintenance/test_unfinished_rewrites.py::test_truncating_open_is_not_committed_by_a_concurrent_snapshot`
