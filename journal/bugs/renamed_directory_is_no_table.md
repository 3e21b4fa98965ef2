# A synchronized directory that is moved to the root is no table

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A synchronized directory that is moved to the root is no table.
- **Cause:** It stayed one part, of the private table.
- **Fix:** It is split into refs. So is an implicit part in which a staging directory is created.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_root_entries.py::test_part_that_is_moved_to_the_root_becomes_a_table`
