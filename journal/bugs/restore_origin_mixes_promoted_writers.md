# A restore with `--origin` includes the other writer's parts of a ClickHouse table, if one member has replaced both writers

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of [a fix](restore_origin_copies_other_writers_parts.md) that omits this case.
- **Symptom:** With equal UUIDs, a copy or a rollback has rows of both tables. With distinct ones, a rollback of the dropped table
  leaves followers with `UNKNOWN_TABLE`. Only the copy has a test.
- **Cause:** `OriginSelector` tells the tables apart by their current writers, and omits no part in a rollback.
- **Fix:** `OriginSelector` also omits the parts whose origin wrote one of the other definitions, and does so in a rollback too. Since the catalog,
  only a pool of an earlier release can have two such definitions.
- **Test:** `SnapshotOriginTest.CopyOmitsTheOtherDefinitionsPartsAfterBothWritersAreReplaced` in `tests/unit/member/snapshot_schedule_test.cc`
