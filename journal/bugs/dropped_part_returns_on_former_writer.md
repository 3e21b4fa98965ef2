# A resumed former writer lists a part that the new writer has dropped

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A resumed former writer lists a part that the new writer has dropped.
- **Cause:** A put without a saved handle got no drop from the feed.
- **Fix:** A resumed put that the feed does not list is removed.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_resumed_former_writer_omits_a_part_that_the_new_writer_has_dropped`
