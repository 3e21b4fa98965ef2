# The `stat` command never returns on the mount

Severity: other. Status: fixed.

- **Found by:** the test of [another bug](other_user_stats_cached_entries.md), which was the first to run that command.
- **Symptom:** A `statx` that asks for the time of birth waits until the mount ends. Release b924020 has the bug too.
- **Cause:** Since Linux 6.6 that sends `FUSE_STATX`. In conda-forge's libfuse 3.18.2, the handler of that request is an empty
  function, so no reply is sent.
- **Fix:** The session answers it with `ENOSYS`, after which the kernel uses `FUSE_GETATTR`.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_statx.py::test_stat_command_returns`
