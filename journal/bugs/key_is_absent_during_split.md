# The gateway answers `NoSuchKey` for a file whose directory the mount converts to a part, or splits

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run test of [an attempted fix](implicit_part_hides_new_object.md).
- **Symptom:** A GetObject or CopyObject of `day/rows` overlaps an `fsync` of `day`, or a `mkdir day/tmp_part`, and gets 404.
  The key exists before and after that transaction.
- **Cause:** `resolve_key()` looks for an object and then for a part's file, in separate reads. A copy names the source's part.
- **Fix:** After a miss, it looks for the object again. A copy whose source has moved to another part gets 503.
- **Cost:** One more lookup in memory for an absent key with a `/`. Not timed.
- **Test:** Deleted with the split: [a directory never changes between a part and separate refs](../parts-and-separate-refs.md). See
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py`.
