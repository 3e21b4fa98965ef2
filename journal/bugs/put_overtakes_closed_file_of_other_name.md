# A PutObject is committed before a file with another name that was closed earlier on the mount

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A program writes and closes `day/rows` on the mount, and then puts `day/_SUCCESS` through the gateway. The
  next listing has only `_SUCCESS`, and so has the pool after a crash that ends the mount. The
  [manual](../../docs/mount.md#durability) says that a returned change precedes later API and gateway writes.
- **Cause:** `FileSystem::commit_refs()` waits for the mount's transactions only if one of them has a name of the request.
- **Fix:** A request waits for the kernel's queued closes, and then for every pending change of its table, whatever
  its name. Waiting for those of all tables was [a regression](slow_upload_refuses_writes_of_other_tables.md).
- **Cost:** An API or gateway write waits for those commits. While a file on the mount has unflushed writes, it also waits at
  least 1 ms, and the mount reads the writer's descriptors in `/proc`. Not timed.
- **Test:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_closed_file_precedes_a_later_put_of_another_key`
