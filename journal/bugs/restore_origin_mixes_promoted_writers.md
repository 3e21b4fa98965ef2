# A restore with `--origin` includes the other writer's parts of a ClickHouse table, if one member has replaced both writers

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of [a fix](restore_origin_copies_other_writers_parts.md) that omits this case.
- **Symptom:** With equal UUIDs, a copy or a rollback has rows of both tables. With distinct ones, a rollback of the dropped table
  leaves followers with `UNKNOWN_TABLE`. Only the copy has a test.
- **Cause:** `OriginSelector` tells the tables apart by their current writers, and omits no part in a rollback.
- **Fix:** Not attempted, for lack of time.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_restore_with_origin.py::test_copy_omits_the_other_writers_parts_after_both_are_replaced`
