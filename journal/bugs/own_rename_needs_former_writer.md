# After a promotion, a RENAME of the new writer's own tables fails halfway while the former writer is down with a lease

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount, with `scripts/check-generated-sql --seed 8820003`.
- **Symptom:** `RENAME TABLE live TO old, staged TO live, old TO staged` gets "Resource temporarily unavailable" in its
  last pair, and `staged` stays absent. The store is healthy, and the former writer never wrote these tables.
- **Cause:** The handover covers every name but those of the new writer's existing tables. So `Promoter::claim_table_name`
  takes `old` for a promoted table, and claims `staged` from the former writer, which must confirm that or lapse.
- **Fix:** A transient failure of the claim no longer fails the rename if no other member has written either name, and
  this member has already used the new one.
- **Cost:** The former writer's followers then do not follow the new name, as before the promotion. A paused former
  writer still delays the rename by the claim's timeout.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_rename_after_promotion.py::test_own_tables_are_swapped_while_the_former_writer_is_down`
