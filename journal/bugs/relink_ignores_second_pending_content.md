# A relink from a follower that does not answer ignores a conflict between two contents that it has just shown

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run audit of the tests for races, which paused the follower for 2.5 s.
- **Symptom:** A follower shows a name conflict, and has committed neither content. If it is dead, or does not answer
  within 1 s, a relink from it succeeds instead of failing with `conflict`.
- **Cause:** For a name that the follower's head lacks, `RelinkProver::prove_refs` stopped at the first followed member that has
  it. [An earlier fix](relink_ignores_pending_put.md) covered such a name only through the call to the follower.
- **Fix:** The prover looks the absent names up in every followed member, and returns `unproven` if their contents differ.
  `conflict` could be wrong, because one of those members may only lag behind the other.
- **Cost:** Such a name stays `unproven` while the follower is down. If the follower does not answer, a relink of a name that
  its head lacks needs a proof from every member that it follows for that table. Not measured.
- **Test:**
  `tests/system/regressions/replication/test_relink_from_follower.py::test_relink_fails_for_a_pending_name_conflict_of_a_killed_follower`
