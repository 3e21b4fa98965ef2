# A rename to `delete_tmp_*` drops nothing inside a directory that an `fsync` has made a part

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** After an `fsync` of `day`, its subdirectory `p1` is renamed to `delete_tmp_p1`. The gateway lists
  `day/delete_tmp_p1/rows`. Likewise, a dropped `delete_tmp_p1` returns if its parent is moved into a part.
- **Cause:** `RenameOperation::finish_move()` merges every target inside a part into that part.
- **Earlier attempt:** One attempt was undone. The rename split the part first, as the `mkdir` of a staging directory does. A follower
  then replaces the part's whole subtree, so its calls in the unchanged `day/p2` failed with `ESTALE`.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md). A finished part refuses such a directory with `EPERM`.
- **Cost:** One ref for each file of such a directory.
- **Test:**
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_rename_to_delete_tmp_drops_a_subdirectory_of_a_synchronized_directory`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_dropped_part_stays_dropped_if_its_parent_is_moved`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_finished_part_refuses_a_staging_or_discarded_directory`
