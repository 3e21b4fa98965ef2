# `member drop --to` silently loses the tables of a damaged or diverged writer that the new writer lacks

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** Two followers have different tables of a writer whose head is damaged. `member drop --to` succeeds, the new writer shows one
  table empty, and the other follower can be dropped with the only copy. A table without a follower is lost too. No release has `--to`.
- **Cause:** The check refused only a follower that had everything of the new writer and more, and nothing checked the tables without a replica.
- **Fix:** The new writer must have seen all that any holder has. A table without a replica needs `--discard-tables` too.
- **Test:**
  `tests/system/regressions/maintenance/test_member_drop.py::test_new_writer_needs_the_tables_of_each_follower_of_a_damaged_member`,
  `tests/system/regressions/maintenance/test_member_drop.py::test_unfollowed_table_of_a_damaged_member_is_lost_only_on_request`
