# An unfinished `tmp_*` directory is visible inside a part that hides a ref with the path of one of its files

Severity: wrong answer. Status: open.

- **Found by:** a model-run review of [the fix for overwritten hidden refs](split_overwrites_hidden_ref.md).
- **Symptom:** An `fsync` makes `day`, with its file `rows`, a part, and the API inserts the part `day/rows`. Each file of
  a new `day/tmp_p1` is then committed at its `close`, before the directory's rename.
- **Cause:** A directory inside a part cannot be staging, and the split of this part would overwrite the hidden ref.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_split_with_hidden_ref.py::test_part_that_hides_a_ref_omits_a_staging_directory`
