# A restore with `--origin` gives parts without a conflict the yielded content of a dropped member with that name

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** One table's conflict requires `--origin` of a re-created member. Another table then gets the content of that member's
  dropped predecessor, instead of the content that the snapshot shows. A ClickHouse table lacks those parts' rows. Release 91f9ec8 fails both tests too.
- **Cause:** `copy_table` applies the origin to every name with several refs, before `select_snapshot_refs` has removed those that yield.
  Since [an earlier fix](restore_with_origin_omits_equal_parts.md), that includes refs with equal content: the second test passes at the parent of 3c0e4a6.
- **Fix:** `OriginSelector` selects among the refs that do not yield. It takes a yielded ref only if no member has that name now, the restore names that table, or the origin has
  one of the table's conflicted parts. Even then, it takes none of a predecessor whose successor has a divergent part in the table, and no ClickHouse
  part unless the definition is restored too. Never selecting a yielded ref was rejected: it would remove the restore of a dropped member's side of a
  former conflict. The first version lacked the first condition, and an independent, model-run test found that it silently restored the
  other writer's content for a dropped or misspelled origin.
- **Cost:** A restore of all tables no longer selects the content of a re-created member's predecessor; `--table` does, as a read with `--origin` does. A restore with an
  origin iterates over each table's divergent names in memory.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_scheduled_snapshot_keeps_both_contents_after_a_drop`
