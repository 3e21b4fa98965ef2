# `promote` accepts a spare whose ClickHouse has the followed tables of an earlier mount, and then reports ready with wrong rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the upgrade from 91f9ec8.
- **Symptom:** The upgrade ended the mount, and ClickHouse was not restarted yet. `promote` demoted the writer, and did
  not return. `/readyz?read` became 200, while a Log table had no rows and a `Join` table was stale.
- **Cause:** The agent connected to that ClickHouse, and only a failover checked its state.
- **Fix:** If ClickHouse has followed tables, although no server has started on this mount and it has none of their
  definitions, the agent does not connect. Readiness then stays 503, and `promote` fails with `conflict` and no effect.
  That check served only the upgrade from 91f9ec8, and [was removed later](listing_hides_stale_server.md).
- **Cost:** None.
- **Test:** `tests/system/regressions/server/test_server_lifetime.py::test_idle_server_is_killed_when_its_mount_ends`
