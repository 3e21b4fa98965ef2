# In a table with several writers, a promotion removes a reader's uncommitted replica of a part that the new writer has dropped

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run pass of the system tests with blob PUTs delayed by 40 ms, in which
  `test_reader_keeps_part_of_the_tables_other_writer` failed in 39 of 40 runs.
- **Symptom:** A spare drops its replica of one writer's new part, and takes the table over from another writer. A reader
  that shows the part, but has not committed it, then lacks it permanently. The part's writer keeps it. Once the reader has
  committed the replica, which usually takes up to a second, the promotion is refused.
- **Cause:** `find_parts_of_followers()` compares the followers' stored states. `check_retired_sources()` waits for
  uncommitted replicas only if their source is dropped.
- **Fix:** Only a part's writer drops or replaces it, so a promotion needs no search for dropped replicas, and that search is deleted.
  The upgrade makes a table with a dropped replica read-only until its writer is selected.
- **Test:**
  `tests/system/regressions/replication/test_replica_drops.py::test_reader_keeps_uncommitted_part_of_the_tables_other_writer`,
  `tests/system/test_upgrade.py::test_table_with_a_dropped_replica_is_read_only_until_its_writer_is_selected`
