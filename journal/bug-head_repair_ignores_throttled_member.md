# `repair` discards the head of a running member that is throttled or paused

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A running member's head is damaged while the store throttles that member, or while it is paused. `repair` succeeds and reports the head's transactions as lost, instead of failing with a transient error. The member then mounts the new head, and discards the parts that it had in memory.
- **Cause:** `rebuild_namespace` takes a member for stopped if it has saved no head after 1.5 lease TTLs. Only the damaged head has its address.
- **Fix:** not attempted. Keep the address elsewhere and ask the member, or let it save its state before it mounts a rebuilt head.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_repair_of_throttled_member.py::test_head_repair_keeps_the_parts_of_a_running_member`
