# A large sparse file blocks every commit of the mount

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A large sparse file blocks every commit of the mount.
- **Cause:** Every 4 MiB of a hole was hashed.
- **Fix:** All holes of a file share one chunk, which is hashed once.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_sparse_file_of_the_maximum_size_is_committed`
