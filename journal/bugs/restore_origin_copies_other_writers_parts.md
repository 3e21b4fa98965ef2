# A copy of one writer's ClickHouse table with `--origin` also gets the parts whose names only another writer has

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** Two live writers have a table of one name, and their reader restores one of them with `--to-table`. If the UUIDs are equal, the copy
  has rows of both. Otherwise its followers answer `UNKNOWN_TABLE`, and `DROP TABLE` leaves the other writer's parts in the pool. Release 91f9ec8 has the bug too.
- **Cause:** `copy_table` copies a name with one ref whatever its origin, and makes it an own ref. [A dropped member's parts](restored_copy_is_absent_on_followers.md)
  are copied likewise.
- **Fix:** If the origin selects one of several definitions for a copy, `OriginSelector` omits the refs of other origins that have another UUID, or
  whose writer has its own definition. `CurrentDefinitions::is_superseded` hides refs by the same rule. Omitting every other origin's ref was
  rejected: it would lose the parts from before a promotion, and those of a shared table that is not ClickHouse's.
- **Cost:** None measured. A rollback omits no part, because it would drop that part from the pool.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_with_origin.py::test_copy_of_one_origin_has_exactly_its_rows`
