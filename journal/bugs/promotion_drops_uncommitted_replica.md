# In a table with several writers, a promotion removes a reader's uncommitted replica of a part that the new writer has dropped

Severity: wrong answer. Status: open.

- **Found by:** a model-run pass of the system tests with blob PUTs delayed by 40 ms, in which
  `test_reader_keeps_part_of_the_tables_other_writer` failed in 39 of 40 runs.
- **Symptom:** A spare drops its replica of one writer's new part, and takes the table over from another writer. A reader
  that shows the part, but has not committed it, then lacks it permanently. The part's writer keeps it. Once the reader has
  committed the replica, which usually takes up to a second, the promotion is refused.
- **Cause:** `find_parts_of_followers()` compares the followers' stored states. `check_retired_sources()` waits for
  uncommitted replicas only if their source is dropped.
- **Fix:** The same wait for a live source might never end while that source inserts. An attempt instead compared with the other
  writer's state if a follower lacks its versions. It passed the test and the member's unit tests, but came too late for the
  simulator and an independent test, so it is not included. It also refused promotions beside a stopped follower that had never
  shown the part. `list_refs_dropped_by()` may have the same gap.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_promotion_replayed_drops.py::test_reader_keeps_uncommitted_part_of_the_tables_other_writer`
