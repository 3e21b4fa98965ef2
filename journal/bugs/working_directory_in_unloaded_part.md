# A working directory inside a part is lost when the mount unloads that part

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** Calls relative to that directory failed.
- **Cause:** Unloading removed the nodes of the part's directories, which the kernel still used.
- **Fix:** The mount keeps those nodes.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_working_directory_outlasts_the_unloading_of_its_part`
