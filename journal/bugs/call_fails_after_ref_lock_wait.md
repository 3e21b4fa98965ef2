# On the mount, `open` for writing fails with `ESTALE` while the gateway repeatedly writes the same key

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** `open` with `O_CREAT` and without `O_EXCL` gets `EEXIST` during the key's first PutObject. While one
  client repeated a PutObject, 19 of 20 calls of `open` and of `chmod` got `ESTALE`.
- **Cause:** Since the fix of [mount_call_reverts_overlapping_write](mount_call_reverts_overlapping_write.md), the
  call waits for the commit that makes its lookup obsolete. `add_entry()` then finds the name taken. After `ESTALE` the
  kernel retries only once, and that call waits for the next commit.
- **Fix:** `add_entry()` answers `ESTALE` instead of `EEXIST`. After a changing call has got `ESTALE`, its thread's
  lookups wait for the entry's locks, and delay new ones until the repeated call ends (`RefLocks::reserve_entry()`).
- **Cost:** If the repeated call ends at its lookup, as with `ENOENT`, an API write of that path waits for up to 2 s.
- **Test:** `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_open_without_o_excl_succeeds_during_the_first_put`,
  `tests/system/regressions/filesystem/test_mount_ref_locks.py::test_open_for_writing_succeeds_during_repeated_puts`
