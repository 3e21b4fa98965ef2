# After a restart of the member, a repeated restore succeeds before ClickHouse has loaded the table

Severity: wrong answer. Status: fixed.

- **Found by:** a generated SQL script, in 4 of 19 runs of `restart_member_in_restore` on a loaded machine.
- **Symptom:** `snapshot restore` succeeded, and the writer then answered from the state before it. Once, a later `INSERT` also failed with `ENOENT` for its new part's name.
- **Cause:** The repeated request waited for the tables that were resuming, but the new agent had not inherited any yet. Unknown was taken for absent.
  The `ENOENT` is explained only by reading: the kernel keeps a removed part's name for 1 s, and only the process that had removed it waited for that.
- **Fix:** The request first waits for the inheritance. The time of the last removal is journaled, and an inherited promotion waits for it.
- **Cost:** Such a promotion starts up to 1 s later.
- **Test:** `tests/system/regressions/clickhouse_restore/test_restore_before_member_restart.py::test_repeated_restore_waits_until_the_next_process_has_loaded_the_table`.
  The kernel's cache has no test of its own, because only a restart of under 1 s shows it.
