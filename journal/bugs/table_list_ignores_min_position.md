# After a promotion, the table list ignores `min_position`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A part count was up to 1.5 s old.
- **Cause:** A filter of `*` with exclusions counted as covering all tables.
- **Fix:** Only a filter without exclusions does.
- **Cost:** Such a read also waits for the relays, and fails transiently while one is stopped.
- **Test:** `tests/system/regressions/replication/test_min_position_relays.py::test_table_list_awaits_relay_after_promotion`
