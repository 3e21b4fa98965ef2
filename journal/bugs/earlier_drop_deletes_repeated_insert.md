# An earlier drop on another member deletes a later acknowledged insert

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core.
- **Symptom:** Three members follow each other in a cycle. One drops another's part, and a client then inserts the same part again on its origin. The insert succeeds, and the part disappears on every member.
- **Cause:** `TransactionBuilder::insert_ref` (src/refs/commit/transaction_builder.cc) keeps the old version if the member owns the same content, and the drop in transit names that version. Also suspected from the code: a rename or relink onto the same content.
- **Fix:** An insert, rename or relink onto the member's own equal content gives that ref a new version, with its
  attributes and time unchanged. The change feed omits it.
- **Cost:** A repeated insert without an idempotency key is logged and replicated, and restores a replica that a
  follower has dropped. Not measured.
- **Test:** `tests/system/regressions/replication/test_delayed_sources.py::test_repeated_insert_survives_an_earlier_drop_on_another_member`
