# After a promotion between the two origins of a name conflict, a drop deletes both contents

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A drop on the promoted origin also removed the old writer's content.
- **Cause:** Both refs count as its own.
- **Fix:** Dropping only the member's original content passed the test below, and was withdrawn:
  `ConflictTest.WriterOfBothContentsDropsBoth` and the simulator's request model specify the present result, and must
  change with it.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_dropped_origins.py::test_drop_after_promotion_keeps_other_origins_content`
