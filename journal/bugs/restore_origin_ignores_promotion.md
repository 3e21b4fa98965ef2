# No `--origin` of a restore selects both a promoted writer's conflicted parts and its predecessor's

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** One of a table's two writers is replaced by `promote`, and its successor writes further conflicted parts. A restore fails with `not_found`
  for either name. If the predecessor's part equals the other writer's, the restore succeeds, and a ClickHouse copy can lack its rows; that variant has no test.
  Release 91f9ec8 has both too.
- **Cause:** `copy_table` and `select_ref` compare the origin with `get_origin_name`, which ignores handovers.
- **Fix:** If a name has no ref of the origin, `OriginSelector` takes those whose writer it has become by a promotion. The reverse was rejected: one
  member can succeed both sides of a conflict.
- **Cost:** None. The successor's name selects both members' parts. A read still needs the name that the listing shows.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_with_origin.py::test_origin_covers_the_parts_from_before_a_promotion`
