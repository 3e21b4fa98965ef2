# A demotion acknowledges an unapplied synchronous mutation whose table name has an escape sequence

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run audit of [the recorded limits](recorded-limits.md).
- **Symptom:** ``ALTER TABLE d.`\x74` DELETE`` with `mutations_sync = 1` succeeded while the new writer still had the
  row.
- **Cause:** ClickHouse reports success when the table is detached. `format_mutation_kill` selects the statements to
  cancel by their text, [as before](bug-demotion_acknowledges_unapplied_mutation.md). From the code, the same holds if
  the agent may not `KILL QUERY`.
- **Fix:** Not attempted. Proposed: select the statements by their calls to the mount, not by their text.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/test_former_writer_answers.py::test_demotion_fails_waiting_mutation_with_escaped_table_name`
