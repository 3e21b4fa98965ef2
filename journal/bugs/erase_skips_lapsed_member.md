# `gc --erase` skips the cache of a running member whose lease has lapsed

Severity: security. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** The command succeeded, and the dropped file stayed in that cache. `repair` did not search such
  a cache either.
- **Cause:** Only a member with a live lease counted as running.
- **Fix:** Both commands also call the last holder of every other head. One that answers is running: `repair`
  searches it, and the erasure fails with a transient error that names it. One that does not answer counts as
  stopped.
- **Cost:** Up to 5 s for each step of an erasure, if the address of a stopped member drops packets.
- **Test:**
  `tests/system/regressions/maintenance/test_erasure_copies.py::test_erasure_names_a_lapsed_member_only_while_it_runs`,
  `tests/system/regressions/maintenance/test_repair_copies.py::test_repair_searches_the_cache_of_a_lapsed_member`
