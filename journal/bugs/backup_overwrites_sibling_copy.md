# `backup` from one copy of a pool overwrites another, newer copy

Severity: lost data. Status: fixed.

- **Found by:** a lead of an independent, model-run test of the operator's tools.
- **Symptom:** The run exited with 0, and the newer copy lost the parts that the older one lacked.
- **Cause:** A backup identified its source by the pool ID, which all copies share.
- **Fix:** A new backup records `source_fingerprint`, which derives from the source's peer secret. Each copy has its own secret.
- **Cost:** One more field in `BackupState`. A restored copy needs a new prefix for its own backup. A backup that an earlier release
  has created has no fingerprint, and still accepts every copy.
- **Test:** `tests/system/regressions/maintenance/test_updates_of_read_backups.py::test_backup_refuses_another_copy_of_the_same_pool`
