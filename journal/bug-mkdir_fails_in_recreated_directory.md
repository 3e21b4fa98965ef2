# `mkdir` fails with `ESTALE` in a directory that another interface has just emptied and refilled

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The API drops a table's only part and inserts another. A `mkdir` in that table then fails on the mount.
- **Cause:** The emptied directory gets a new inode. The kernel caches the old one for 1 s, and does not look it up
  again after `ESTALE` from `mkdir`.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_mkdir_after_api_drop.py::test_mkdir_succeeds_in_a_table_whose_only_part_was_just_replaced`
