# A rename to `delete_tmp_*` drops nothing inside a directory that an `fsync` has made a part

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** After an `fsync` of `day`, its subdirectory `p1` is renamed to `delete_tmp_p1`. The gateway lists
  `day/delete_tmp_p1/rows`.
- **Cause:** `RenameOperation::finish_move()` merges every target inside a part into that part.
- **Fix:** The rename splits such a part first, as the `mkdir` of a staging directory does. Like that, it leaves a part
  whose split would overwrite a hidden ref.
- **Cost:** One commit of up to 1,000 refs, after which the API no longer has the part `day`.
- **Test:**
  `tests/system/regressions/test_keys_of_implicit_parts.py::test_rename_to_delete_tmp_drops_a_subdirectory_of_a_synchronized_directory`
