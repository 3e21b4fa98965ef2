# The rename of a directory with a copied `.blobpool-metadata` ends the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** The rename of a directory with a copied `.blobpool-metadata` ends the member.
- **Cause:** The directory became a part with two files of that name.
- **Fix:** Such a directory is split into separate refs before its commit.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_directory_with_a_copied_metadata_file_can_be_renamed`
