# A follower of two successors skips one's log, and keeps its dropped parts

Severity: wrong answer. Status: fixed.

- **Found by:** the simulator with more promotions (`no_convergence`), before a release had the catalog.
- **Symptom:** After a repair of its head, a member inherits its cursor for one source from another, and misses the drops in a table that only the first has.
- **Cause:** The checksum of a filter omits the new tables of a successor, so two filters with different tables had one checksum.
- **Fix:** The checksum of such a filter covers the names of the follower and the source.
- **Cost:** None.
- **Test:** `SourceSelectionTest.SuccessorsWithDifferentNewTablesHaveDifferentChecksums`
