# Neither the manual nor the member states what the mount requires of the kernel

Severity: other. Status: fixed.

- **Found by:** a model-run review of the design against the kernel's documentation.
- **Symptom:** By reading; neither was reproduced. With `fs.fuse.default_request_timeout` or `max_request_timeout`, the kernel ends
  a mount whose call waits that long, as in an outage. Before protocol 7.35 it ignores `noflush`, so each `close` waits for the member.
- **Cause:** The mount assumed the default settings of a recent kernel.
- **Fix:** The [manual](../../docs/mount.md#requirements) states both, and the member logs `mount_kernel_unsuitable` with the remedy. It
  still mounts, because neither loses a committed change, and a process cannot lift the kernel's maximum.
- **Cost:** None.
- **Test:** `tests/unit/fuse/kernel_requirements_test.cc`
