# A `close` during a promotion loses the new content of a rewritten file

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount, before [`unfinished-*`](stop_commits_partial_rewrite.md) was released.
- **Symptom:** A program has rewritten a file before a promotion, and closes it while that runs. The table keeps the old content,
  the copy `unfinished-*` disappears, and the next `fsync` fails with `EROFS`. On the emulator's profile `s3`, that happened for 2 of
  15 delays, 150 and 200 ms after the copy appeared.
- **Cause:** The `close` removed the copy unless the feed had already superseded the file. Its commit was then rejected, but the
  removal, which is in another table, was not.
- **Fix:** A `close` never removes a copy that a promotion has saved. After a failed promotion, the copy is therefore redundant.
- **Test:** `FileSystemPromotionTest.RewriteThatIsClosedAtAnyTimeIsCommittedOrSaved`
