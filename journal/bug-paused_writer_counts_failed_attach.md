# A writer that is replaced while paused in `ATTACH PARTITION` counts a part of its rows until the demotion

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** After the statement had failed, `count()` returned 6 of its 200 rows, which the pool never had. The error
  was `ENOENT`, which does not look transient.
- **Cause:** ClickHouse activates the parts one by one, and `count()` makes no call that the mount could refuse. The
  handover waits only 2 s for the statement.
- **Fix:** Not attempted. The symptom is from before [the first rename committed all parts](bug-outage_count_partial_statement.md);
  the test still finds a partial count after that change. [former-writer.md](former-writer.md#options) has other options.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_former_writer_answers.py::test_paused_former_writer_counts_no_part_of_a_failed_attach`
