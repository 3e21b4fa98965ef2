# A spare of an earlier release deletes the parts of an interrupted `ATTACH PARTITION`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet with mixed versions.
- **Symptom:** The writer dies inside an `ATTACH PARTITION` of several parts, and a spare that runs 91f9ec8 is promoted.
  The parts are then neither attached nor detached.
- **Cause:** Since 0cca0426, the statement's first commit replaced the detached refs with `tmp_pending_add_*`. The
  release does not publish those names, so ClickHouse removes them.
- **Fix:** Their names are `tmp_insert_*_00`, which the release publishes as inserts. `MOVE PARTITION` has
  [a later fix](old_spare_reverts_pending_move.md).
- **Cost:** A follower of that release also applies them as inserts, so it can briefly show only some of them, as the
  writer does: 4 of 1,472 reads. CI has no earlier program, so its test checks only the names.
- **Test:** `tests/unit/clickhouse/statement_model_test.cc` (`NextStartCompletesAnAttachThatIsKilledAfterItsFirstRename`)
