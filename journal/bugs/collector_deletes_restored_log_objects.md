# Without `gc pause`, a round can delete the log objects that an operator restores together with a head

Severity: other. Status: open.

- **Found by:** the history checker's scenario `restore_head`, run without its pause of the collector.
- **Symptom:** The restored head names an absent log object, so `fsck` reports damage. `gc pause` before the first object
  is restored prevents it.
- **Cause:** The collector deletes each old log object that the current head does not name. It cannot distinguish a restored
  one from garbage until it has read the restored head.
- **Fix:** Not attempted.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/maintenance/test_collection_during_head_restore.py::test_restored_head_has_its_log_objects_after_a_concurrent_round`
