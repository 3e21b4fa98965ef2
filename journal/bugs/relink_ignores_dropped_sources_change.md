# A relink from a follower that does not answer ignores its last changes from a dropped source

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the fixes of promotions and relinks.
- **Symptom:** A follower shows a merge without committing it, and its source is dropped. A relink from the follower
  gets 404 for the merge's output, and 200 for its input. Release 91f9ec8 does the same.
- **Cause:** `RelinkProver` takes a followed member's `not_found` to mean that no change is pending.
- **Fix:** Partial. After a proof from a follower's head, it asks that follower's holder.
- **Still open:** The follower is dead, or does not answer within 1 s. That needs a proof from the retired log.
- **Cost:** One peer call in the first relink from a follower.
- **Test:**
  `tests/system/regressions/test_relink_from_follower.py::test_relink_finds_a_pending_part_of_a_dropped_source`
