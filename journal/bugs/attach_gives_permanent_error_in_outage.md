# `ATTACH TABLE` can fail with "Operation not permitted" while blobs are unavailable

Severity: other. Status: fixed.

- **Found by:** a model-run review of an outage test that accepted any error.
- **Symptom:** The error looks permanent, but the statement succeeds after the outage, and the table has all rows.
- **Cause:** ClickHouse takes a part that it cannot read for broken. The mount refuses its rename to
  `detached/broken-on-start_*` with `EPERM`, whether the read has failed through damage or through an outage. Observed with
  the embedded build and `primary_key_lazy_load = 0`.
- **Fix:** A part records that its last failed read ended while it waited for the store. The next such rename then fails
  with `EAGAIN`. With 8 parts, 36 of 36 statements got `EPERM` before, and 36 of 36 got `EAGAIN` afterwards.
- **Cost:** A part that ClickHouse rejects for its content gets `EAGAIN` once, if an earlier outage has failed one of its reads.
- **Test:** `tests/system/regressions/clickhouse_disk/test_attach_in_outage.py::test_attach_gets_a_transient_error_if_its_primary_index_is_unavailable`
