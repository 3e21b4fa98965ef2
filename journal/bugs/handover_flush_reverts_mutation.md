# A promotion reverts an acknowledged mutation of a part that has an open file on the old writer's mount

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of the mount's ref locks.
- **Symptom:** A file of a part is written and still open. An API mutation of another file is being committed when
  `promote` starts. Both succeed, and the new writer has the part without the mutation.
- **Cause:** `flush_unfinished_writes()` ignored the ref locks, so it committed the whole part from its outdated
  version.
- **Fix:** The flushes of a handover and of a stop wait for those locks, as a close does.
- **Cost:** The drain waits for one more commit. Not measured.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_handover_of_an_open_file_keeps_an_overlapping_mutation`
