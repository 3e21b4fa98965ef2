# After a lapse, a follower does not pin the open parts whose drops it then applies

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet, in the search for an `ESTALE` in generated SQL.
- **Symptom:** A follower is paused while the writer drops a part, of which it has a file open. Its own ref retains the blobs
  through the pause. Three generations after it resumes, a `read` fails with `ESTALE`.
- **Cause:** `PartTracker` renewed its evidence only on a timer, and only while the member was live. A follower applies its backlog
  before that, so each drop had the generation from before the lapse, which no pin accepts.
- **Fix:** Each transaction that is applied under a valid lease raises the evidence to the head's generation less one. That is
  weaker than what the timer records: the ref was in the state of the previous head, and one head write advances at most one generation.
  A remount's replay can apply older transactions, but precedes the new commit queue, so it raises nothing. Requiring a live member
  would change nothing, because a follower is live only after its backlog.
  If the lapse has invalidated pending relinks, [the pins are lost anyway](lapse_ends_pin_of_dropped_part.md).
- **Cost:** None.
- **Test:**
  `tests/system/regressions/refs/test_pin_after_lapse.py::test_open_file_is_readable_after_its_follower_applies_a_drop_from_its_lapse`

Generated SQL once got `ESTALE` for a `StripeLog` table's `index.mrk` after it had declared a paused server recovered. With six such
groups, 2 of 15 runs had that error, about 2 s after the pause and before the recovery; 22 runs of the original script had none. That is too
early for this bug, so those pins had ended in the lapse. The check inferred recovery from content alone, although an absent or empty table also
equals earlier states. That it passed in this way is an inference. It now also requires `/readyz?read` after a lapse.
