# CopyObject does not find a file that was just created and closed on the mount

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** Until the mount's commit ends, CopyObject gives `NoSuchKey` for a new
  file. DeleteObject can likewise succeed without deleting the file.
- **Cause:** The gateway resolves a write's keys with reads, which do not wait for `commit_buffered_changes()`.
- **Fix:** Not attempted. Those reads must wait for the mount's changes, as
  [the read of a base](bug-snapshot_omits_closed_file.md) does.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_gateway_after_close.py::test_copy_finds_a_closed_file`
