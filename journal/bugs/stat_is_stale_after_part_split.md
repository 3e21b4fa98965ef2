# `stat` is outdated for a day after a part has been split

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `stat` is outdated for a day after a part has been split.
- **Cause:** The kernel kept the cache time of a part's entries.
- **Fix:** Only the entries of ClickHouse's parts have that time.
- **Cost:** More lookups; not measured.
- **Test:** `tests/system/regressions/test_mount_cached_inodes.py::test_stat_is_current_after_a_part_has_been_split`
