# The split of a part ends the member if the rename of an ancestor has made a path longer than 1,024 bytes

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** An `fsync` makes `month/day` a part, whose file has a path of 963 bytes. After a remount, `month` is renamed
  to a name of 200 bytes. After `mkdir day/tmp_p1`, the member logs `mount_commit_failed` and exits.
- **Cause:** `get_suffix_size()` omits the files of an unloaded part, so the rename does not fail with `ENAMETOOLONG`.
  The split does not check the names of its refs. A `conflict-*` name that exceeds the limit also ends the member.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md).
- **Cost:** One ref for each file of such a directory.
- **Test:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_rename_checks_the_path_length_in_an_unloaded_part`
