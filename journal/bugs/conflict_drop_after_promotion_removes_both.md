# After a promotion between the two origins of a name conflict, a drop deletes both contents

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A drop on the promoted origin also removed the old writer's content.
- **Cause:** Both refs count as its own.
- **Fix:** An origin drops only its original content, and an inherited one only if it has none. The unit test and the
  simulator's request model that specified the loss now specify this.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/maintenance/test_dropped_origins.py::test_drop_after_promotion_keeps_other_origins_content`
