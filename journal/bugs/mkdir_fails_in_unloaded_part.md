# `mkdir`, `symlink` and `link` persistently get `ESTALE` in an unloaded part

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `mkdir`, `symlink` and `link` persistently get `ESTALE` in an unloaded part.
- **Cause:** The kernel cached the removed inodes for a day.
- **Fix:** It caches them for 1 s, outside ClickHouse's directories.
  That alone left the error within that second, in 1 of 10 runs of the test, so an unloaded part keeps its directories for 2 s.
- **Cost:** More lookups; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_entries_can_be_created_in_an_unloaded_part`
