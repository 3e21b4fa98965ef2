# A client's retry of a failed `repair` discards the list of its losses

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The store throttles a repair after it has dropped a lost part. `Client.repair_pool()` returns `lost_parts=[]`. Release 91f9ec8 has the bug too.
- **Cause:** The losses are [only in the transient error](interrupted_repair_omits_losses.md), after which both clients retried.
- **Fix:** That error is `outcome_unknown`, and neither the Python client nor `repair --server` retries after it.
- **Cost:** The caller repeats such a repair. Both also stop if the connection is lost, after which only the member's log has the losses.
- **Regression:** The history checker's scenarios relied on that retry, and failed once when a member started during their
  repair. They now repeat it themselves, with the client's timeout. Other programs must do the same.
- **Test:** `tests/system/regressions/maintenance/test_repair_losses.py::test_client_does_not_retry_an_error_that_names_losses`
