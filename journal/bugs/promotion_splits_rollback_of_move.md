# A promotion of one table of a failed MOVE PARTITION loses or duplicates its rows

Severity: lost data. Status: fixed.

- **Found by:** a model's reading of the code, and then a test.
- **Symptom:** The statement's first commit took effect without a reply, so the statement failed. After a promotion of only
  its source, neither table had the rows.
- **Cause:** The rollback is a transaction of drops, which name no commit group. The handover rejected them only in the
  promoted table, whose new writer had published its pending refs.
- **Fix:** The drops of pending refs in one transaction are rejected together. Recovery then completes the statement in the
  table that stays, which is reloaded.
- **Cost:** That reload; not measured.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_pending_move_promotion.py::test_failed_move_keeps_its_row_in_a_promotion_of_one_table`
