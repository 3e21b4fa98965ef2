# `mkdir` of an existing name gets `ESTALE` instead of `EEXIST` in a directory that another interface has just emptied and refilled

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The API drops a table's only part and inserts another. A `mkdir` in that table then fails on the mount.
- **Cause:** The emptied directory gets a new inode. The kernel caches the old one for 1 s, and does not repeat a
  `mkdir`, `symlink` or `link` whose last lookup gets `ESTALE`.
- **Fix:** The tree keeps the path of a removed directory for 2 s. A lookup in it gets `ENOENT` if the entry's path is absent
  now. The kernel then sends the call, and repeats it after its `ESTALE`.
  The first version answered `ENOTDIR` if the directory had become a symlink; that lookup gets `ESTALE` again.
  If the entry exists now, the lookup returns it. In a dropped part it still gets `ESTALE`, because a reader must not mix two parts.
- **Cost:** One name per removed directory, for a few seconds. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mkdir_after_api_drop.py::test_mkdir_succeeds_in_a_table_whose_only_part_was_just_replaced`,
  `tests/system/regressions/filesystem/test_mkdir_after_api_drop.py::test_mkdir_of_the_new_part_of_a_recreated_table_fails_with_eexist`
