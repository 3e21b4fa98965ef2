# After a user's `ATTACH` on a follower, a large table lacks parts, and has later ones

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run history of a follower, with `DETACH` and `ATTACH` of its tables and databases. No release has the bug.
- **Symptom:** A table of over 128 parts lacked the rows of two inserts, and showed later ones: a state that the writer never had.
  In another case each `SELECT` failed with "No such file or directory" until the run ended, a minute later.
- **Cause:** A refresh skips a table that is being loaded, and succeeds. The agent then found the table attached, and
  [limited each later listing](../clickhouse-followers.md#the-cost-of-a-refresh) to that refresh's own parts. So the skipped parts were never loaded.
- **Fix:** Once a load has ended, the agent runs one refresh with a complete listing. It sets a limit only after that has succeeded.
- **Cost:** One more refresh for each load of a large table that is written.
- **Test:** `tests/unit/clickhouse/views_test.cc`, `TableGetsThePartsOfARefreshDuringItsLoad`
