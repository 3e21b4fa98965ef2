# The split of a part on the mount overwrites a hidden ref that has the path of one of its files

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the fixes of the mount and the gateway.
- **Symptom:** The directory `day` has the file `rows`, and becomes a part by `fsync`. The API inserts the part `day/rows`,
  which the mount hides. `mkdir day/tmp_p1` splits `day`, and its file replaces the acknowledged part.
- **Cause:** The callers of `Tree::split_part()` do not check `FeedApplier::is_hidden()`. Since
  [the tag `implicit`](bug-staging_directory_in_part_is_visible.md), a part is split after a restart too, where release
  91f9ec8 keeps both refs.
- **Fix:** Partial. `mkdir` no longer splits such a part. A split by a rename, or by growth past 1,000 entries, has no check.
- **Cost:** The files of a staging directory in such a part are committed at their `close`.
- **Test:**
  `tests/system/regressions/test_split_with_hidden_ref.py::test_staging_directory_keeps_a_hidden_part_after_restart`,
  `tests/system/regressions/test_split_with_hidden_ref.py::test_growth_of_an_implicit_part_keeps_a_hidden_part`
