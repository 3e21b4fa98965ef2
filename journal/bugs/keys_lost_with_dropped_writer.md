# A retry applies twice if its writer was dropped and collected before the promotion

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** After `member drop`, seven collector rounds and a promotion, a retried insert restored a merged part.
- **Cause:** Followers keep no keys of their sources, and the collector had removed the dropped writer's log.
- **Fix:** `member drop` saves the keys of the member's last ten minutes of writing in `pool/keys/<namespace id>`, which
  a promotion reads once the log is gone.
- **Cost:** That object is never deleted, and `backup` does not copy it. It holds only hashes, sequences and times. Not
  measured.
- **Test:** `tests/system/regressions/replication/test_inherited_keys.py::test_keys_of_dropped_writer_are_inherited`
