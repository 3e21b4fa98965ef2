# A conflicted file reads as empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A conflicted file reads as empty.
- **Cause:** Only a read of at least one byte reported the conflict.
- **Fix:** `open` fails with `EIO`.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_empty_conflicted_file_cannot_be_opened`
