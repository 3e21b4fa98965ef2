# A file that a mutation has removed is shown as empty

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A file that a mutation has removed is shown as empty.
- **Cause:** Its record in `.blobpool-metadata` created it.
- **Fix:** Records create only directories.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_file_that_a_mutation_has_removed_is_absent`
