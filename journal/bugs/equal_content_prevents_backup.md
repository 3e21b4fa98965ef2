# `backup` fails while several writers keep inserting and dropping parts with equal content

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** It exits with 75: "none of 200 reads of the heads was consistent". In one run each, without a proxy and with S3 latency, 4 writers with 90 inserts and drops per second in total made it fail after 23 s. It took about 3 s with 2 writers, with distinct content, or with the released programs.
- **Cause:** A regression: `check_moves` takes any drop and any later put of one content hash on two members for a move, even in unrelated tables.
- **Fix:** A ref that its member inserted after the run's first read counts as moved only if the other
  member's ref is a relink, or has the same table and part name. Older refs keep the rule of equal content.
  Adding the later heads, as first proposed, would not terminate: those have new drops.
- **Cost:** Not measured. A part that is inserted while the heads are being read, uploaded to another member
  under another name and dropped, all within those reads, is no longer tracked. In the logs that is the same
  as two unrelated writers.
- **Test:**
  `tests/system/regressions/server/test_false_refusals.py::test_backup_succeeds_while_writers_insert_and_drop_parts`
