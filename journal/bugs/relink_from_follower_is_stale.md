# A relink from a follower can commit content that the follower replaced or dropped under 2 s earlier

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** Within 1.5 s of a replacement or drop that the follower showed, a relink got the earlier content.
- **Cause:** A proof from the bucket lacks pending relinks, and only absent names are checked on the follower's sources.
- **Fix:** If a member that the source follows has changed a proven name, only the source's holder can prove it;
  otherwise the relink is `unproven`. An earlier attempt removed the dropped versions from the proof. The relink then
  reflected states that a lagging follower never had, and 20 of 295 simulator seeds failed.
- **Cost:** A proof from the bucket also reads the source's sources. Such a name stays `unproven` while the source is
  down after a crash. Not measured.
- **Test:** `tests/system/regressions/replication/test_follower_state.py::test_relink_from_follower_reflects_its_pending_drops`
