# After a lapse, or restarts in two consecutive generations, an open file of a dropped part can become unreadable

Severity: other. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** A file is open while its part is dropped. The member is paused until the collector has run, and the next
  `read` fails. A query or `UNDROP` that needs the part fails likewise. The case of the restarts was not reproduced.
  A follower's reload that spans the lapse can attach such parts. Its queries then fail until the next reload, while `/readyz?read` is 503.
- **Cause:** A pin belongs to the lease, and [a new epoch cannot renew old evidence](../mount-resume.md#dropped-parts).
- **Fix:** Not attempted. The collector cannot tell a paused member from a dead one, whose pins would retain dropped
  data indefinitely.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/refs/test_pin_after_lapse.py::test_open_file_of_a_dropped_part_is_readable_after_a_lapse`
