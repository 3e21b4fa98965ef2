# A retried `TRUNCATE` or `ATTACH PARTITION` is acknowledged in an outage, and a crash reverts it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** Both retries succeeded while the store answered only 503.
- **Cause:** Lookups and listings of a table in doubt showed the uncommitted tree, so the retry found nothing to do.
- **Fix:** Outside its parts, listings and lookups of absent names fail with `EAGAIN`.
- **Cost:** `system.detached_parts` can fail while a table is in doubt.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_repeated_truncate_fails_until_the_first_is_durable`
