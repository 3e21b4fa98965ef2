# An `O_SYNC` write to a new file is not durable

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** An `O_SYNC` write to a new file is not durable.
- **Cause:** The kernel sends no FSYNC after a direct write.
- **Fix:** The write honors its flag.
- **Cost:** One commit per request of up to 1 MiB; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_synchronous_write_is_durable`
