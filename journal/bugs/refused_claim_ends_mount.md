# A file in a table that the member cannot claim ends the mount and the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount, before the catalog was released.
- **Symptom:** On a member with `--read-only`, `mkdir new; echo a > new/a` succeeds. The member then logs `mount_commit_failed`
  and exits, without the uncommitted changes of its other tables. So does any member that uses the name of another member's
  ClickHouse table, if it does not follow that table.
- **Cause:** The first commit into a table claims it. `CommitLog` took that claim's `conflict` for a permanent failure, because
  `get_table_access()` reports such a table as writable.
- **Fix:** A refused claim rejects only the updates of its table, and the next `fsync` reports that. With `--read-only`, the call
  that would create the table fails with `EROFS`, and has no effect.
- **Not chosen:** A claim in the first call would refuse both cases at once, but a new table could then not be written in an outage.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_refused_claims.py::test_read_only_member_refuses_a_new_table_and_writes_its_own`,
  `FileSystemTest.RefusedClaimDiscardsOnlyTheChangesOfItsTable`
