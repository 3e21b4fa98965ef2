# A promotion of the source of a running MOVE PARTITION makes its target unreadable

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the mount.
- **Symptom:** A promotion of the source of a running MOVE PARTITION makes its target unreadable.
- **Cause:** The drain looked for visible parts only in the promoted table, and aborted the statement.
- **Fix:** It waits for such a statement, and reloads the target if it must abort.
- **Cost:** A promotion can wait 2 s; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_statements.py::test_promotion_during_a_move_keeps_the_target_readable`
  It passed on the unfixed programs too, so it does not reliably hit the race. The original reproduction passes with the fix.
