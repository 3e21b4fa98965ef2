# While the state disk refuses spool files, large documents and slow clients take a member above `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** With a limit of 256 MiB, eight transactions of 100,000 operations took a member to between 396 and 568 MiB,
  and 600 stalled listings to 371 MiB. With a working spool, the peaks were 192 and 108 MiB.
- **Cause:** After `spool_write_failed`, a member [keeps slow clients' bytes in memory](../../docs/resources.md#slow-clients-and-a-slow-disk),
  and parses documents without a reservation.
- **Fix:** None. [A version that bounded the documents](parsed_documents_exceed_memory_limit.md) let one stalled
  client block all others.
- **Cost:** None.
- **Test:** `tests/system/regressions/server/test_memory_without_spool.py`
