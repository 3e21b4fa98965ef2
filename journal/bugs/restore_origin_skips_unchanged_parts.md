# A rollback applies `--origin` only to the parts that have changed since the snapshot

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The restore reports "no table changes", and the part stays conflicted. With a dropped member as the origin, a ClickHouse table
  gets that member's parts but keeps the current definition, and shows neither table's rows. Release 91f9ec8 has the bug too.
- **Cause:** `copy_table` visits only the names of `list_differing_parts`, which omits a name that has the same refs on both sides.
- **Fix:** A rollback also visits the snapshot's conflicted parts of which the origin selects one content. It omits ClickHouse's, because a table of
  two writers can only be copied. [Another fix](restore_origin_selects_yielded_content.md) keeps a dropped member's parts from joining the current
  definition.
- **Cost:** Two lookups per conflicted part, which count toward the limits of a restore. The other content remains only in the snapshot.
- **Test:**
  `tests/system/regressions/clickhouse_restore/test_restore_with_origin.py::test_origin_resolves_a_conflict_that_is_unchanged_since_the_snapshot`
