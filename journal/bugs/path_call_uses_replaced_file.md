# `link` and `truncate` use a replaced file that is still open

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `link` and `truncate` use a replaced file that is still open.
- **Cause:** The kernel's cached inode was accepted.
- **Fix:** They get `ESTALE`, after which the kernel repeats the lookup.
- **Cost:** `fchmod` of a replaced file gets `ESTALE`; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_calls_by_path_do_not_use_a_replaced_open_file`
