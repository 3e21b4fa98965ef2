# After a lapse, a follower does not pin the open parts whose drops it then applies

Severity: other. Status: open.

- **Found by:** an independent, model-run test of a ClickHouse fleet, in the search for an `ESTALE` in generated SQL.
- **Symptom:** A follower is paused while the writer drops a part, of which it has a file open. Its own ref retains the blobs
  through the pause. Three generations after it resumes, a `read` fails with `ESTALE`.
- **Cause:** `PartTracker` renews its evidence only on a timer, and only while the member is live. A follower applies its backlog
  before that, so each drop has the generation from before the lapse, which no pin accepts.
- **Fix:** Not included. Setting the evidence to the head's generation less one, at each transaction that is applied under a lease, passes
  the test. But evidence that is too new would let a commit name collected blobs, and that rule has not been checked for a
  remount's replay, in the model or the simulator. Requiring a live member for it changed nothing.
  If the lapse has invalidated pending relinks, [the pins are lost anyway](lapse_ends_pin_of_dropped_part.md).
- **Cost:** None.
- **Test:**
  `tests/system/regressions/test_pin_after_lapse.py::test_open_file_is_readable_after_its_follower_applies_a_drop_from_its_lapse`

Generated SQL once got `ESTALE` for a `StripeLog` table's `index.mrk` after it had declared a paused server recovered. With six such
groups, 2 of 15 runs had that error, about 2 s after the pause and before the recovery; 22 runs of the original script had none. That is too
early for this bug, so those pins had ended in the lapse. The check inferred recovery from content alone, although an absent or empty table also
equals earlier states. That it passed in this way is an inference. It now also requires `/readyz?read` after a lapse.
