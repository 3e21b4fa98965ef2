# The `fsync` of a new directory on the mount overwrites an acknowledged part or object with its name

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The mount creates `events/day/notes`. The API or the gateway then acknowledges the part or object `day`,
  which the mount hides. After an `fsync` of the directory, the part `day` has only `notes`.
- **Cause:** `TreeEditor::convert_to_part()` does not check whether a hidden ref has the directory's name, and each insert
  of the mount's commit overwrites.
- **Fix:** A directory does not become a part while a hidden ref has its name. Its files stay separate refs.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_hidden_refs.py::test_fsync_of_new_directory_keeps_hidden_ref_with_its_name`
