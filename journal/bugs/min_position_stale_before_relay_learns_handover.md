# `min_position` gives a stale listing just after a promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A reader behind a relay omitted the new writer's insert.
- **Cause:** The relay had not seen the handover, and answered that it does not reach the origin.
- **Fix:** A member without a covering rule for the origin reads the pool's state first.
- **Cost:** One GET on each such member, for a position that it has not seen. Not measured.
- **Test:**
  `tests/system/regressions/replication/test_min_position_relays.py::test_position_of_promoted_member_is_awaited_through_relay`
