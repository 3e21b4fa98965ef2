# An outage applies half of a `RENAME TABLE` with several pairs

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** After `RENAME TABLE live TO old, staged TO live`, the name `live` stayed absent.
- **Cause:** Each pair is one commit, and the agent replayed only the abandoned one.
- **Fix:** The mount asks ClickHouse whether the statement has several pairs. An outage then refuses it only before its
  first effect. As on a local disk, a crash can still split it.
- **Cost:** One query per renamed table. An interrupted statement waits for the end of the outage. Not measured.
- **Test:** `tests/system/regressions/test_interrupted_statements.py::test_outage_does_not_split_a_rename_of_several_pairs`
