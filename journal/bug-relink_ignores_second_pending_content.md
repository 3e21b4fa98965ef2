# A relink from a follower that does not answer ignores a conflict between two contents that it has just shown

Severity: wrong answer. Status: open.

- **Found by:** a model-run audit of the tests for races, which paused the follower for 2.5 s.
- **Symptom:** A follower shows a name conflict, and has committed neither content. If it is dead, or does not answer
  within 1 s, a relink from it succeeds instead of failing with `conflict`.
- **Cause:** For a name that the follower's head lacks, `RelinkProver::prove_refs` stops at the first followed member that has
  it. [An earlier fix](bug-relink_ignores_pending_put.md) covers such a name only through the call to the follower.
- **Fix:** Not attempted. The prover could list the absent names once, and look them up in every followed member.
- **Cost:** None yet.
- **Test:**
  `tests/system/regressions/test_relink_from_follower.py::test_relink_fails_for_a_pending_name_conflict_of_a_killed_follower`
