# A PutObject or DeleteObject that overlaps the `fsync` of its new directory succeeds, and leaves the old file

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run history check of the API, the gateway and the mount.
- **Symptom:** The mount creates `day/rows`, and an `fsync` makes `day` a part during a gateway write of that key. After a
  successful DeleteObject, the key still exists. A PutObject succeeds, even with `If-None-Match: *`. The mount then shows
  the old content, and the gateway never shows a later write of the mount.
- **Cause:** `ObjectWriter::commit_in_order()` looks for a part's file before the commit locks the ref. The lock then waits for
  the conversion, and the precondition takes the dropped object for an absent key.
- **Fix:** If the lookup found an object for a key with a `/`, and the precondition finds none, the write repeats the lookup and
  the commit. It then finds the part's file, and gets 403, as it does after the `fsync`.
- **Limit:** A PutObject of a key that is absent at the lookup still hides a file whose part is committed before the object.
- **Cost:** A write that overlaps a delete of its key is submitted again, and gets 503 after 8 attempts. Not timed.
- **Test:** `tests/system/regressions/test_mount_beside_other_interfaces.py::test_gateway_write_overlaps_the_fsync_of_its_directory`
