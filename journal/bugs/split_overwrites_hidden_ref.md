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
- **Test:**
  `tests/system/regressions/test_split_with_hidden_ref.py::test_staging_directory_keeps_a_hidden_part_after_restart`,
  `tests/system/regressions/test_split_with_hidden_ref.py::test_growth_of_an_implicit_part_keeps_a_hidden_part`,
  `tests/system/regressions/test_split_with_hidden_ref.py::test_rename_that_would_split_a_part_keeps_a_hidden_part`,
  `tests/system/regressions/test_split_with_hidden_ref.py::test_unavoidable_split_keeps_the_file_and_the_hidden_part`
