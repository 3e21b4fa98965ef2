# A follower's mount lacks a part or file that has replaced a directory with a subdirectory

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** After `rm -r current && mv tmp_next current` on the writer, a follower's mount had no `current`, although
  its API listed the part. It stays absent until the table's next drop. A pause of 0.5 s between the two commands avoids
  it, and so does a directory without a subdirectory. This breaks the promise that a follower has its source's refs, and
  that listings are current.
  The `fsync` of a new, committed directory has the same effect, because it makes that a part. So does a restore, on the
  writer's own mount too.
- **Cause:** A regression of commit 20f1b2c. `FeedApplier::apply_changes()` now removes emptied directories after it has
  added the transaction's nodes. `add_node()` finds the old directory with its empty subdirectory, and hides the new
  ref.
- **Fix:** Before a ref is added at a directory's path, the subdirectories that the same changes have emptied are removed.
- **Cost:** None measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_replaced_directory.py::test_follower_shows_part_that_replaces_nested_directory`
