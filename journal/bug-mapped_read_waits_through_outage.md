# A query with `local_filesystem_read_method = 'mmap'` waits through an outage

Severity: hang. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** It had no reply after 20 s. The manual states the same for a table's load, and for every read without
  `--clickhouse-url`.
- **Cause:** A failed page fault would end ClickHouse with `SIGBUS`, so the mount cannot refuse it.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_outage_waits.py::test_mapped_read_gets_a_reply_in_an_outage`
