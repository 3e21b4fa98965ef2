# A mutation of one file of a part discards the mount's writes to another, open file

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A file of a part is open for writing while the API adds another file to that part. `write`, `close`, and
  a later `fsync` of the path and of its directory succeed, but the file keeps its old content.
- **Cause:** `FeedApplier::replace_part()` supersedes every file of the part, also those that the mutation keeps. The
  error is stored in the unlinked node, so only an `fsync` of the same descriptor reports it.
- **Fix:** If a file of the part is open for writing, the mount defers the replacement until it has compared both
  manifests. An open file whose chunks are equal keeps its inode and its writes. A resumed mount repeats the comparison,
  so the request first waits until the journal has the handle of the mount's last commit of that part.
  Refusing the request instead would also block drops and restores. Without a previous
  manifest, as after damage, every file is superseded, and `fsync` fails with `ESTALE`.
- **Cost:** Until the manifests and `.blobpool-metadata` are read, the part is locked and lookups in its table wait. In an
  outage they fail with `EAGAIN`. Not timed.
- **Test:** `tests/system/regressions/filesystem/test_mutation_with_open_file.py::test_writes_around_mutations_of_other_files_are_stored`,
  `tests/system/regressions/filesystem/test_fsync_of_earlier_changes.py::test_write_beside_a_mutation_of_another_file_is_stored`,
  `tests/system/regressions/filesystem/test_fsync_of_earlier_changes.py::test_write_beside_a_mutation_of_another_file_is_stored_or_fails`
- **An intermittent test:** `test_write_is_kept_while_the_new_version_is_unreadable` failed in 5 of 200 runs under load, because
  the listing that it expects to fail succeeded, with the right entries. The head carried the mutation's small blob, which is read
  from memory until its PUT is confirmed. With blob PUTs delayed by 40 ms it failed 20 of 20 times, and never with a mutation of
  1 MiB. The first guess, a commit between the two `chmod` calls that caches the metadata file, also fails the test when it is
  forced, but excluding it did not change the rate.
