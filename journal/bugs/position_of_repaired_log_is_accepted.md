# A follower's `min_position` accepts a write that the repair of a damaged log has lost

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the fixes of replication and repairs.
- **Symptom:** A stopped writer's log objects are lost, and `repair` reports the lost transactions. Its follower then
  answers 200, without the part, to the position of a lost insert.
- **Cause:** Not isolated. Presumably the repair records no gap for transactions that are lost inside the log.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_repair_with_dropped_source.py::test_follower_refuses_a_position_that_a_repaired_log_has_lost`
