# During a promotion, `CREATE` or `RENAME TABLE` on the new writer can fail with "Read-only file system"

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program writes the first part of a table while its member is promoted for another member's tables. A
  `write` fails with `EROFS`, and so does the staging directory's rename after the promotion.
- **Cause:** The pattern covers tables without refs, `Promoter::accept_handovers()` freezes those until the
  acceptance, and the mount reports that as a permanent error.
- **Fix:** Partial. Outside ClickHouse's disk, a change of a table without a writer waits for the handover. ClickHouse's own calls
  do not, because the acceptance runs its statements. The wait also covers a refusal that the acceptance has invalidated before
  the call resumes. That order was inferred from the code after the first test had failed once under load.
- **Still open:** With PUTs that take 0.3 s, a loop of `CREATE TABLE` statements got `EROFS` in 13 of 15 promotions.
  In seed 4301119 of the generated SQL, so did the `RENAME` of an own Log table. That table was then in doubt, and its queries
  got `EAGAIN`. The shared cause is inferred, and that case has no test.
- **Cost:** Such a call fails with `EAGAIN` after 7 s.
- **Test:** `tests/system/regressions/test_mount_rename_results.py::test_first_part_of_a_table_is_published_after_an_overlapping_promotion`,
  `tests/system/regressions/test_create_during_promotion.py::test_create_table_gets_no_permanent_error_during_a_promotion`
