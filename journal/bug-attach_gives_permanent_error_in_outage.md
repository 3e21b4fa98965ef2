# `ATTACH TABLE` can fail with "Operation not permitted" while blobs are unavailable

Severity: other. Status: open.

- **Found by:** a model-run review of an outage test that accepted any error.
- **Symptom:** The error looks permanent, but the statement succeeds after the outage, and the table has all rows.
- **Cause:** ClickHouse takes a part that it cannot read for broken. The mount refuses its rename to
  `detached/broken-on-start_*` with `EPERM`, whether the read has failed through damage or through an outage. Observed with
  the embedded build and `primary_key_lazy_load = 0`.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_attach_in_outage.py::test_attach_gets_a_transient_error_if_its_primary_index_is_unavailable`
