# Under systemd, ClickHouse stays down for 30 s after the end of the mount has killed it

Severity: other. Status: fixed.

- **Found by:** an independent, model-run comparison with ClickHouse's source. It was not reproduced with
  `clickhouse-server`.
- **Symptom:** The recovery exceeds 30 s.
- **Cause:** ClickHouse's unit has `RestartSec=30`.
- **Fix:** The drop-in sets 1 s, and disables the limit of starts, which would otherwise end the attempts before the
  mount is back.
- **Cost:** A ClickHouse that cannot start is retried every second.
- **Test:** `tests/system/regressions/clickhouse_disk/test_standalone_server.py::test_drop_in_overrides_the_restart_delay_of_the_server`
