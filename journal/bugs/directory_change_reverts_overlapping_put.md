# A directory's rename, or a hard link in a new directory, reverts an acknowledged PutObject that it overlaps

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `mv a b` during the commit of the new object `b/x` replaces it with `a/x`. `ln d/y d/z` in a new
  directory during the commit of `d/x` restores that object's old content. All calls succeed.
- **Cause:** `RefLocks::contains_path()` ignores the locked names under a directory that have no node yet.
  `link_entry()` calls `convert_to_part()` after checking only the lock of the new entry. The fix of
  [mount_call_reverts_overlapping_write](mount_call_reverts_overlapping_write.md) omits both cases.
- **Fix:** A lock covers every directory above its ref, whether or not the ref exists. A locked directory does not
  become a part.
- **Cost:** A rename or `chmod` of a directory waits for the commits in progress under it.
- **Test:** `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_directory_rename_keeps_an_overlapping_put_under_its_target`,
  `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_link_keeps_an_overlapping_put_of_a_sibling`
