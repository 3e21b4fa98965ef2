# A retry applies twice if its writer was dropped and collected before the promotion

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After `member drop`, seven collector rounds and a promotion, a retried insert restored a merged part.
- **Cause:** Followers keep no keys of their sources, and the collector had removed the dropped writer's log.
- **Fix:** Not attempted. The collector must retain the registration and keys of a dropped writer for
  `kInheritedKeyWindow`, but not its blobs. Until then, promote before `member drop`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_inherited_keys.py::test_keys_of_dropped_writer_are_inherited`
