# The mutation of a part that is larger than the state disk never starts

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** After the promotion of a reader with a small disk, the `DELETE` of one row waited without an error, and the status was healthy.
- **Cause:** A part had to fit in the state disk until its commit, so `statfs` reported that disk's free space. ClickHouse postpones
  the mutation of a larger part.
- **Fix:** A part [is spilled](../spilled-parts.md) while it is written. `statfs` reports the disk only while the status has `state_disk_full`.
- **Cost:** Only the first bytes of a spilled part are cached when it is written.
- **Test:** `tests/system/regressions/clickhouse_disk/test_large_part_mutation.py::test_promoted_reader_deletes_a_row_of_a_part_above_its_disk_size`
