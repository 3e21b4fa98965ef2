# The promotion of a spare of an earlier release reverts a `MOVE PARTITION` that the old writer then acknowledges

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet with mixed versions.
- **Symptom:** ClickHouse is paused after the statement's first commit, and a spare that runs 91f9ec8 is promoted. The
  statement succeeds, but the target table has no rows. The source's refs are not dropped at that point.
- **Cause:** The statement is acknowledged once its `tmp_pending_*` refs are durable, which that release does not publish.
- **Fix:** None; upgrade the spares before their writers. [The names of `ATTACH PARTITION`](bug-old_spare_deletes_pending_attach.md)
  would duplicate the rows, unless the release also published the source's covering parts. It does so only for
  `tmp_merge_NAME`, as `NAME`, which leaves no marker by which this version could tell them from merges.
- **Cost:** None. CI has no earlier program, so the test checks only the names.
- **Test:** `tests/system/regressions/test_interrupted_partition_statements.py::test_earlier_release_could_publish_a_pending_move`
