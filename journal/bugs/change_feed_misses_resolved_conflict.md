# `member drop` changes a listing without an entry in the change feed

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A client kept the dropped origin's content, and the table list its size.
- **Cause:** Reads select among conflicting refs by the registrations, which change without a transaction.
- **Fix:** While a ref is hidden, a feed position has a checksum of the selection as a suffix. The feed answers 404 if
  that changes. The table list applies the selection to its sizes.
- **Cost:** Each feed request iterates over the tables twice. Not measured.
- **Since then:** [`member drop`](../member-drop.md) resolves a conflict only by a transaction, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_dropped_origins.py::test_change_feed_continues_when_member_drop_resolves_conflict`
