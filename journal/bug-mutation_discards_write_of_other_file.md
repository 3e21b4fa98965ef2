# A mutation of one file of a part discards the mount's writes to another, open file

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A file of a part is open for writing while the API adds another file to that part. `write`, `close`, and
  a later `fsync` of the path and of its directory succeed, but the file keeps its old content.
- **Cause:** `FeedApplier::replace_part()` supersedes every file of the part, also those that the mutation keeps. The
  error is stored in the unlinked node, so only an `fsync` of the same descriptor reports it.
- **Fix:** Partial. The next `fsync` of the part, or of any of its files, fails with `ESTALE`, unless the member has
  restarted meanwhile. The write is still discarded. Two designs were considered and not built. Refusing the request
  while a file is open would also block drops and restores. Keeping the file needs the new manifest, to tell whether the
  mutation has changed it, and the feed applies a change without a read.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_fsync_of_earlier_changes.py::test_write_beside_a_mutation_of_another_file_is_stored`,
  `tests/system/regressions/test_fsync_of_earlier_changes.py::test_write_beside_a_mutation_of_another_file_is_stored_or_fails`
