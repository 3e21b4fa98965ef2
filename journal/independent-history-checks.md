# Independent history checks of 01f4da9

A model that had not written the code recorded clients' requests under kills, pauses, partitions and store faults, and checked
them against the promises with its own checkers. Those are not in the project. They detected all 29 kinds of deliberate
corruption. The loads ran for 21 minutes on a saturated machine, with the default `--takeover-timeout`.

| Load | Requests | Acknowledged writes | Faults | Longest recovery | Violations |
|---|---|---|---|---|---|
| HTTP API, readiness probes and idempotent repeats included | 271,722 | 17,762 | 102 | 8.3 s | 0 |
| Gateway, in the same cluster | 20,822 | 6,911 | the same | 8.3 s | 0 |
| Gateway: concurrent conditional PUTs, multipart uploads and copies | 91,069 | 6,207 | 180 | 1.2 s | 0 |
| SQL through HAProxy, with promotions and failovers | 51,493 | 5,058 | 67 | 12.2 s | 0 |
| SQL: partition statements, mutations, Log and `Join` tables | 72,287 | 8,619 | 54 | 19.2 s | [8 reads](bugs/set_shows_rows_of_failed_insert.md) |
| SQL with chained followers | 63,177 | 7,066 | 59 | 10.1 s | [59 errors](bugs/reload_gives_permanent_errors.md) |

A recovery is timed from the end of its fault, which for most kills is the return of the restart. The loads had no `repair`,
restore, backup, `member drop` or mixed versions.

Two observations were not repeated. An `ALTER ... MODIFY COLUMN` on a paused machine got `FILE_DOESNT_EXIST`, although its
table's rows were right. 450 concurrent renames of files that were open with `O_RDWR` took 12.5 s, against 3.0 s before
[the writeback of mappings](bugs/rename_omits_mapped_writes.md).

## All long runs of that build

The seeds begin at 4300001, and ran on a saturated machine. The build is 01f4da9; the simulator and the first 400 scripts lacked only that commit's change.

| Check | Runs | Failures |
|---|---|---|
| Generated SQL | 1,400 scripts, with 2,768 faults | Two: [a starved query](bugs/log_table_inserts_starve_statements.md), and [errors in a promotion](bugs/promotion_fails_new_writers_first_part.md) |
| Simulator | 50,000 seeds | Five: [a failed repair](bugs/repair_reads_collected_log_object.md), [a refused promotion](bugs/unaccepted_handover_blocks_other_table.md), and three [errors of the checks](simulator-checks.md#snapshots-and-repacks), which are corrected |
| The loads above | 570,570 requests, with 462 faults | No lost write. Eight reads of [a failed insert's rows](bugs/set_shows_rows_of_failed_insert.md), and 59 [errors that look permanent](bugs/reload_gives_permanent_errors.md) |
