# A working directory gets `ESTALE` when its only file is replaced

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A working directory gets `ESTALE` when its only file is replaced.
- **Cause:** Empty directories were removed between a transaction's removals and additions.
- **Fix:** They are removed after the additions.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_working_directory_outlasts_the_replacement_of_its_only_file`
