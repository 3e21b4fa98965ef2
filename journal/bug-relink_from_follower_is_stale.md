# A relink from a follower commits stale or dropped content

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** Within 1.5 s of a replacement or drop that the follower showed, a relink got the earlier content.
- **Cause:** A proof from the bucket lacks pending relinks, and only absent names were checked on the follower's
  sources.
- **Fix:** All followed names are checked there. A version that a source has had and no longer has is removed from the
  proof.
- **Cost:** One more proof for each of the follower's sources, which must be readable. Not measured.
- **Test:** `tests/system/regressions/test_follower_state.py::test_relink_from_follower_reflects_its_pending_drops`
