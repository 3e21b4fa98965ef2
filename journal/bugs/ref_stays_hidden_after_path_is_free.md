# The mount keeps hiding a table or an object after the entry that had its path is gone

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A file in the root hides the table of its name. After its removal the table stays absent. So does an object
  under the former path of a staging directory, and on a follower a root file that has replaced a table's directory.
- **Cause:** `FeedApplier::apply_changes()` retries a hidden ref only after a drop in the same table. A root file is in
  `.mount.MEMBER`, and a staging directory has no ref.
- **Fix:** The mount records which node hides a ref. Each lookup first adds the refs whose node has left its path.
- **Cost:** One path lookup per hiding node and call; nothing without hidden refs.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_displaced_entries.py::test_table_appears_after_removal_of_root_file_with_its_name`,
  `tests/system/regressions/filesystem/test_mount_displaced_entries.py::test_object_appears_after_rename_of_staging_directory_with_its_path`
