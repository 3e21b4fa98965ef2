# In a rolling upgrade, the new command line misreports members of 0.2.0

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A running member was "unreachable", and a restore that had committed reported
  `invalid_argument`.
- **Cause:** A successful reply of another shape was treated as a refusal, or as no answer.
- **Fix:** Such a reply is `outcome_unknown` for a write and `unsupported` for a read, and names the remedy.
  `status` gives the warning `status_unreadable`; no committed test covers that warning.
- **Cost:** A member of 0.2.0 still needs its own command for `status` and snapshots.
- **Test:**
  `tests/system/regressions/test_client_arguments.py::test_unreadable_reply_to_a_write_is_no_refusal`
