# Repairing the head of a running member with a mount makes it exit

Severity: crash. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** It reports that another process has held its lease.
- **Cause:** `write_recovered_head` omits the saved head's holder.
- **Fix:** not attempted. Keep that holder if the log is complete.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_store_failure_reports.py::test_member_with_a_mount_survives_the_repair_of_its_head`
