# The packaged service reads ahead only 128 KiB

Severity: other. Status: fixed.

- **Found by:** a model-run review of the design against the kernel's documentation.
- **Symptom:** `read_ahead_kb` of the mount keeps its default if the member runs as `clickhouse`, which slows
  [cold scans](../mount.md).
- **Cause:** Only root can write that file, and the member ignores the failure.
- **Fix:** `packaging/blobpool-mount.conf` writes it in a privileged `ExecStartPost`. The test runs that command without systemd.
- **Cost:** None.
- **Test:** `tests/system/test_mount_users.py::test_service_raises_the_read_ahead_of_an_unprivileged_member`
