# `systemctl stop blobpool` ends the mount at once

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the service units.
- **Symptom:** With a mock of systemd, ClickHouse stayed read-only after a stop and a start.
- **Cause:** The default `KillMode` ends the supervisor, and a stopped unit loses its descriptor store.
- **Fix:** The drop-in sets `KillMode=process`. It has not been run under systemd.
- **Cost:** The supervisor outlasts a stop by `--mount-resume-timeout`.
- **Test:**
  `tests/system/regressions/server/test_member_service.py::test_mount_outlasts_the_signals_that_stop_the_service`
