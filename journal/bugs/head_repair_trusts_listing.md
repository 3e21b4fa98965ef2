# An incomplete LIST makes the repair of a head discard intact transactions

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The head of a running member is damaged, and one LIST of its log omits the head that it has saved. `repair` writes an empty head, and the member mounts it and loses all its parts. A stopped member likewise loses each omitted segment.
- **Cause:** `LogRecovery::read_all_objects` takes one listing for complete, and nothing asks the running process for its head.
- **Fix:** The recovery lists until five consecutive listings, 200 ms apart, agree, and reads the keys of all.
  Listings that keep differing fail the repair with a transient error, as does a running process whose saved
  head is not found. For a stopped member, a key that all five omit still causes a reported loss.
- **Cost:** Four more LISTs and 0.8 s for each damaged head.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_losses.py::test_head_repair_of_a_running_member_loses_nothing`
