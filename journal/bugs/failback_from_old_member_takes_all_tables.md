# `promote` loses its table selection if the old writer runs 0.2.0

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A failback also moved the other member's own table.
- **Cause:** That version ignores the fields of the request that select tables.
- **Fix:** The new writer first calls a peer method that 0.2.0 lacks, and refuses without effect if it is unknown. A new
  method for the handover would also have refused later releases, which are correct.
- **Cost:** One more peer request for each promotion. Not measured.
- **Test:** `tests/unit/replication/handover_client_test.cc`
