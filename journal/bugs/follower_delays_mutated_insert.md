# A follower briefly shows the later parts of an `INSERT` without its first, if a mutation has replaced that

Severity: wrong answer. Status: fixed.

- **Found by:** the generated SQL script with the seed 4100097.
- **Symptom:** The writer inserted into the partitions 1, 2 and 0, beside `MATERIALIZE PROJECTION IN PARTITION 1`. For 100
  ms, a follower showed the new rows of 2 and 0 without those of 1.
- **Cause:** One transaction had the renames of the inserted parts and the mutation of the first, so that part never had
  its own name in the pool. The agent took the mutation's result for the part of a later statement, and loaded it last.
- **Fix:** Such a transaction causes a reload if it drops a staged insert or merge without adding its final name.
  Loading the result at its source's position would show the mutation too early.
- **Cost:** One more reload for such a mutation. Not measured.
- **Test:** `FollowedTableTest.InsertThatIsMutatedInTheTransactionOfItsRenameNeedsReload` and
  `FollowedTableTest.MergeThatIsMutatedInTheTransactionOfItsRenameNeedsReload` in `tests/unit/clickhouse/followed_table_test.cc`
