# A commit during an append stores a file of over 4 MiB with bytes at wrong offsets

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A file of 5 MiB was written and closed, and then got an append of 9 MiB, as in `cat a > f; cat b >> f`.
  The commit during that append stored 9 or 13 MiB that the file never had: its last closed MiB came after appended
  bytes. Followers and snapshots get that content until the next close, and after a crash it stays, although an `fsync`
  had acknowledged the first 5 MiB. The append must begin before the first content's commit: within 100 ms, or at any
  time in a staging directory.
- **Cause:** A regression of commit 20f1b2c. `Node::flushed` and the appended copy have the same
  `StreamedPrefix::body_id`, so `PartUpload::stream_file()` extends the scratch file of both. `write_file()` commits all
  of that scratch file as the prefix of the flushed content.
- **Fix:** The upload records the size of each scratch file, and a content uses only one that has exactly its own prefix.
- **Cost:** Such a commit reads and hashes the closed content again. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_appended_file.py::test_crash_during_append_keeps_the_closed_content`
