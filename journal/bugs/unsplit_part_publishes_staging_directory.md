# An unfinished `tmp_*` directory is visible inside a part that hides a ref with the path of one of its files

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run review of [the fix for overwritten hidden refs](split_overwrites_hidden_ref.md).
- **Symptom:** An `fsync` makes `day`, with its file `rows`, a part, and the API inserts the part `day/rows`. Each file of
  a new `day/tmp_p1` is then committed at its `close`, before the directory's rename.
- **Cause:** A directory inside a part cannot be staging, and the split of this part would overwrite the hidden ref.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md). A finished part refuses a staging directory with `EPERM`.
- **Cost:** One ref for each file of such a directory.
- **Test:**
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_synchronized_directory_omits_a_staging_directory`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_finished_part_refuses_a_staging_or_discarded_directory`
