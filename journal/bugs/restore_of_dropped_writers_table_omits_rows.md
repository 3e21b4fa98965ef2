# A dropped writer's ClickHouse table lacks rows after a restore without a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A follower restores its snapshot after `member drop` of the writer. The restore succeeds, and ClickHouse shows none or some of
  the rows. A later INSERT can replace a restored part. Release 91f9ec8 has the bug too.
- **Cause:** A restore rewrites only the refs that differ. The table then has own refs and the dropped origin's, and ClickHouse loads only
  those of the definition's origin.
- **Fix:** `check_dropped_writers` refuses that restore without effect, and names the promotion after which it succeeds.
- **Cost:** One more command. Other tables, and restores under another name, are unchanged.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_after_member_drop.py::test_rollback_of_a_dropped_writers_table_requires_a_promotion`
