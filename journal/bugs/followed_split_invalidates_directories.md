# The split of a part invalidates the descriptors of its unchanged directories on a follower's mount

Severity: other. Status: fixed.

- **Found by:** a model-run review of [an undone fix](discarded_directory_in_implicit_part_stays.md) that had the same effect.
- **Symptom:** An `fsync` has made `day` a part. After the writer's `mkdir day/tmp_p2`, an `openat` with a follower's
  descriptor of `day/p1` fails, although that directory is unchanged.
- **Cause:** By reading: the split drops the ref `day`, and `FeedApplier` removes its whole subtree before it adds the new refs.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md).
- **Cost:** One ref for each file of such a directory.
- **Test:**
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_followed_directory_descriptor_stays_valid_beside_a_staging_directory`
