# A lagging follower briefly shows the parts of one mutation in another order than its writer did

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** The writer mutated the first of 40 partitions last. A follower that had been paused showed it mutated
  before others, a state that the writer never had.
- **Cause:** The agent loaded all pending parts of one mutation with one refresh, which activates them one by one, in
  its own order.
- **Fix:** A rewritten part shares a refresh under the same rule as an inserted one: only with earlier blocks of its
  partition. Clones, which have their source's content, still share one. Several rewritten parts in one transaction have
  no known order, and cause a reload.
- **Cost:** A lagging follower needs up to one refresh per rewritten part, or a reload. Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_agent/test_followed_mutation_order.py::test_follower_shows_no_mutated_part_before_an_earlier_one`
