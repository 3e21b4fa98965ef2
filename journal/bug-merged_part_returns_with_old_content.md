# On a follower, a part that a re-created member drops returns with its predecessor's content

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** The re-created member reused a part name, and merged the part. The follower then listed the predecessor's
  part again.
- **Cause:** The predecessor's ref is only hidden, and a replicated drop removes only the version that it names.
- **Fix:** Not attempted. A replicated drop must also remove the refs that the dropped one hides. That changes the merge
  rule of followed tables, and the simulator's model of it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_dropped_origins.py::test_predecessors_part_stays_absent_after_merge`
