# A query that maps its files, with `min_bytes_to_use_mmap_io`, waits through an outage

Severity: hang. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** It had no reply after 20 s. The manual states the same for a table's load, and for every read without
  `--clickhouse-url`.
- **Cause:** A failed page fault would end ClickHouse with `SIGBUS`, so the mount cannot refuse it.
- **Fix:** Partial. `local_filesystem_read_method = 'mmap'` alone maps no file, so the agent now fails such a query like
  any other. With a mapping, a page fault can end only with the right bytes or with `SIGBUS`, and other queries share
  the page.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_disk/test_outage_waits.py::test_mapped_read_gets_a_reply_in_an_outage`,
  `tests/system/regressions/clickhouse_disk/test_outage_waits.py::test_mmap_method_gets_a_reply_in_an_outage_if_it_maps_no_file`
