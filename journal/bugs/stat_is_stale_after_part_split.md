# `stat` is outdated for a day after a part has been split

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `stat` is outdated for a day after a part has been split.
- **Cause:** The kernel kept the cache time of a part's entries.
- **Fix:** Only the entries of ClickHouse's parts have that time.
- **Cost:** More lookups; not measured.
- **Test:** Deleted with the split: [a directory never changes between a part and separate refs](../parts-and-separate-refs.md). See
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py`.
