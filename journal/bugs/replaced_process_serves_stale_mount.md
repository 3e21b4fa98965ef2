# A process that has lost its lease serves outdated files

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A process that has lost its lease serves outdated files.
- **Cause:** Lookups, opens and listings did not check the lease.
- **Fix:** They fail with `EAGAIN` without it, outside ClickHouse's directories.
- **Cost:** No file can be opened or created during a lapse; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_current_tree.py::test_replaced_process_refuses_opens_and_listings`
