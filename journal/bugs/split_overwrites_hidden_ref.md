# The split of a part on the mount overwrites a hidden ref that has the path of one of its files

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the fixes of the mount and the gateway.
- **Symptom:** The directory `day` has the file `rows`, and becomes a part by `fsync`. The API inserts the part `day/rows`,
  which the mount hides. `mkdir day/tmp_p1` splits `day`, and its file replaces the acknowledged part.
- **Cause:** The callers of `Tree::split_part()` do not check `FeedApplier::is_hidden()`. Since
  [the tag `implicit`](staging_directory_in_part_is_visible.md), a part is split after a restart too, where release
  91f9ec8 keeps both refs.
- **Fix:** `mkdir` and growth past 1,000 entries do not split such a part, and a rename that would fails with `EEXIST`.
  Every split outside ClickHouse's disk passes `FeedApplier::split_part()`, which renames the conflicting entry if the part
  cannot stay one. A change in a part waits for the requests that write a ref under its path, and a split shows the hidden
  refs before the next call.
- **Cost:** The files of a staging directory in such a part are committed at their `close`, and each change rewrites a
  manifest of up to 100,000 files.
- **Test:** Deleted with the split: [a directory never changes between a part and separate refs](../parts-and-separate-refs.md). See
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py`.
