# After the upgrade from 91f9ec8, `promote` accepts a spare whose ClickHouse was not restarted, if another program has listed its new mount

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of [an earlier fix](stale_spare_is_promoted.md).
- **Symptom:** After a recursive listing of the mount, `/readyz?read` is 200 although queries fail or are stale.
  `promote` demotes the writer, and does not return.
- **Cause:** `Placeholders::has_server_started()` takes any listing of `.clickhouse/metadata` for a start of ClickHouse.
- **Fix:** Not attempted. Requiring ClickHouse's disk check too could keep the agent from ever connecting to a server
  with `skip_access_check`. Restart ClickHouse after the upgrade.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_promotion_with_stale_server.py::test_promotion_is_refused_after_another_program_has_listed_the_mount`
