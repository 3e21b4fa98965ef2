# On the mount, a file that a mutation has replaced keeps its modification time, or stays a symlink

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A file of a part was rewritten through the mount, and then replaced with `base=`. The mount showed the
  new bytes with the previous time and size, so `rsync` and `make` skip it. A regular file that replaced a symlink was a
  symlink with its content as the target.
- **Cause:** A mutation keeps the base's `.blobpool-metadata`, and `add_part_entries()` applies each record by path
  alone.
- **Fix:** `keep_files()` removes the records of the files that the mutation has written. The request's checksum omits
  the rewritten file, so that a retry still matches its idempotency key.
- **Cost:** A mutation of a part that has `.blobpool-metadata` reads that file. A replaced file loses an explicit mode.
- **Test:** `tests/system/regressions/filesystem/test_mount_mutated_metadata.py::test_mutated_file_has_its_own_type_and_time`
