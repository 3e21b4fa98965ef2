# A relink from a follower can commit content that the follower replaced or dropped under 2 s earlier

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** Within 1.5 s of a replacement or drop that the follower showed, a relink got the earlier content.
- **Cause:** A proof from the bucket lacks pending relinks, and only absent names are checked on the follower's sources.
- **Fix:** One attempt failed. It removed from the proof each version that a source had dropped. The relink then
  reflected states that a lagging follower never had, and 20 of 295 simulator seeds failed. Such a name should be proven
  by the follower's holder, or be `unproven`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_follower_state.py::test_relink_from_follower_reflects_its_pending_drops`
