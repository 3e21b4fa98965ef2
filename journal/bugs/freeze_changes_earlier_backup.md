# After the loss of ClickHouse's local disk, `FREEZE` adds its parts to an earlier backup

Severity: wrong answer. Status: fixed.

- **Found by:** a model that varied the test of [the failing `FREEZE`](freeze_fails_after_disk_loss.md).
- **Symptom:** The statement succeeded, and `shadow/1` then had both `all_1_1_0` and the part that had replaced it. Attaching that backup would duplicate rows.
- **Cause:** The counter restarts with the local disk, while `shadow/N` is durable. ClickHouse fails only if a part's name is in both backups.
- **Fix:** The mount refuses a new entry in `shadow/N` if that has parts, and the calling process has not begun it. The failure advances the counter.
- **Other options:** Asking ClickHouse whether the statement has `WITH NAME` would be exact, but a policy cannot delay a `mkdir`. Renaming the earlier
  backup would give its name to other rows.
- **Cost:** A `FREEZE` without a name fails if its member restarts meanwhile. A name of up to five digits cannot be extended after a restart. A longer number,
  such as a date, counts as a user's name, so a counter above 99,999 is not protected.
- **Test:** `tests/system/regressions/clickhouse_disk/test_freeze_counter.py::test_freeze_after_a_disk_loss_keeps_the_earlier_backup_unchanged`
