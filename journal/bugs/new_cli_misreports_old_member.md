# In a rolling upgrade, the new command line misreports members of 0.2.0

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A running member was "unreachable", and a restore that had committed reported
  `invalid_argument`.
- **Cause:** A successful reply of another shape was treated as a refusal, or as no answer.
- **Fix:** The fields of problems and snapshots that 0.2.0 omits are optional, in the Python client too. Any other such reply is
  `outcome_unknown` for a write and `unsupported` for a read, and names the remedy. A first fix had only those errors, so `status`
  and `snapshot restore` still failed. `status` gives the warning `status_unreadable` for such a member; no test covers that warning.
- **Cost:** A member of 0.2.0 refuses the new `promote` without effect, and needs its own command for it.
- **Test:** `tests/system/regressions/upgrade/test_replies_of_older_members.py`,
  `tests/system/regressions/python_client/test_client_arguments.py::test_unreadable_reply_to_a_write_is_no_refusal`
