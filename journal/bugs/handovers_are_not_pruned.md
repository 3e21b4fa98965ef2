# Handover records accumulate without bound after each `promote --failback`, and in a rotation through three members

Severity: other. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md). The reproduction showed the failback's case.
- **Symptom:** 24 promotions through three members leave 24 records in `pool/state`, and 12 promotions with their
  failbacks leave 36. Each takes about 100 bytes. Promotions between two members without `--failback` leave at most five.
- **Cause:** A handover [supersedes](../promotion.md#pruning) only an uninterrupted sequence of exchanges between two members.
  A failback adds a further record, at which, by the code, `list_exchanges()` stops.
- **Fix:** The catalog has one entry for each table, and one succession for each pair of members and pattern. A promotion replaces them.
- **Test:**
  `tests/system/regressions/replication/test_handover_pruning.py`
