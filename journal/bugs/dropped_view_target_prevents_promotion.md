# A materialized view whose target was dropped makes every promotion of its writer time out

Severity: hang. Status: fixed.

- **Found by:** CI, in the test of [another bug](replacement_view_keeps_source.md). No release has it.
- **Symptom:** `promote` retried "a statement is adding the materialized view" for five minutes.
- **Cause:** The catalog moves the names of dropped tables too. The old writer took the move of that name for the loss of the
  view's target, and the view for one that is newer than the promotion's plan.
- **Fix:** Only a target that has a definition counts.
- **Test:** `tests/system/regressions/clickhouse_promotion/test_promotion_during_replacement.py::test_view_with_a_dropped_target_does_not_prevent_a_promotion`
