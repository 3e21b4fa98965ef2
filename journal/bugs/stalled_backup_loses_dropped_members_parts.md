# A `backup` that stalls for several generations loses the parts that a dropped member's stopped follower has not applied

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The run stalled for four rounds after reading the heads, and exited with 0. After the copy's collector had run, the follower started
  on the copy, and answered `not_found` for an insert that preceded the backup.
- **Cause:** `back_up_pool` publishes the generation of `later_state`, which it reads after the heads. The retired head is then outside the
  window, so `retain_dropped_sources` does not retain it.
- **Fix:** A run treats a retained source as a round does: it counts its refs, and moves its head in the copy to the copy's generation.
- **Cost:** None.
- **Since then:** [`member drop`](../member-drop.md) refuses to create this state, and the fix above is deleted.
- **Test:** `tests/system/regressions/maintenance/test_member_drop.py::test_follower_that_needs_the_log_prevents_the_drop`
