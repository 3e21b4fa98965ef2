# CopyObject does not find a file that was just created and closed on the mount

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** Until the mount's commit ends, CopyObject gives `NoSuchKey` for a new
  file. DeleteObject can likewise succeed without deleting the file.
- **Cause:** The gateway resolves a write's keys with reads, which do not wait for `commit_buffered_changes()`.
- **Fix:** A gateway write first commits the mount's changes of each key that it reads, and of the parts that could
  contain it.
- **Cost:** One more call to the mount's thread per write. Not measured.
- **Test:** `tests/system/regressions/gateway/test_gateway_after_close.py::test_copy_finds_a_closed_file`
