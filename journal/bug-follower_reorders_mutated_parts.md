# A lagging follower briefly shows the parts of one mutation in another order than its writer did

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** The writer mutated the first of 40 partitions last. A follower that had been paused showed it mutated
  before others, a state that the writer never had.
- **Cause:** Probably ClickHouse's refresh, which activates the new parts one by one, in partition order.
- **Fix:** Not attempted. Proposed: one refresh per commit, or a reload.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_followed_mutation_order.py::test_follower_shows_no_mutated_part_before_an_earlier_one`
