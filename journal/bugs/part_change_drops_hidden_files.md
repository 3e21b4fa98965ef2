# A change in a part deletes its files with names over 255 bytes

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A change in a part deletes its files with names over 255 bytes.
- **Cause:** The manifest was rebuilt from the visible nodes.
- **Fix:** Such files are unlisted nodes. A part with an ordinary file named `.blobpool-metadata` refuses changes.
- **Cost:** Such a part is removed by a rename to `delete_tmp_*`, and not by `rmdir`; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_committable_changes.py::test_change_of_a_part_keeps_the_files_that_the_mount_cannot_create`
