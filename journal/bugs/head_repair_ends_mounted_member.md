# Repairing the head of a running member with a mount makes it exit

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** It reports that another process has held its lease.
- **Cause:** `write_recovered_head` omits the saved head's holder.
- **Fix:** The recovered head keeps the previous holder and its lineage unless the repair reports a loss.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/server/test_store_failure_reports.py::test_member_with_a_mount_survives_the_repair_of_its_head`
