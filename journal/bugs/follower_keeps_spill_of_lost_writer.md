# A follower keeps the spilled bytes of a lost writer for ever

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of spilled parts.
- **Symptom:** A writer was killed while it wrote a large part, and was dropped. Its follower kept the hidden ref of those bytes, so their blobs were never collected.
- **Cause:** The ref was in the writer's private table, which followers copy and keep. Only the writer's mount drops it.
- **Fix:** Spill refs have a table of their own, which no follow rule matches. Followers also no longer read the manifest of each spill.
- **Test:** `tests/system/regressions/filesystem/test_spill_of_lost_writer.py::test_follower_has_no_spill_ref`
