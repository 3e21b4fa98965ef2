# A PutObject or DeleteObject that overlaps the `fsync` of its new directory succeeds, and leaves the old file

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run history check of the API, the gateway and the mount.
- **Symptom:** The mount creates `day/rows`, and an `fsync` makes `day` a part during a gateway write of that key. After a
  successful DeleteObject, the key still exists. A PutObject succeeds, even with `If-None-Match: *`. The mount then shows
  the old content, and the gateway never shows a later write of the mount.
- **Cause:** `ObjectWriter::commit_in_order()` looks for a part's file before the commit locks the ref. The lock then waits for
  the conversion, and the precondition takes the dropped object for an absent key.
- **Earlier attempt:** d1157eb repeated the write if the precondition missed the object of its lookup, which passed the test and a history of
  90,056 requests. It was reverted: an independent, model-run test found that the writes behind a pending DeleteObject then applied
  in any order. A PUT that has timed out could thus overwrite a later, acknowledged one; that loss itself was not observed.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md).
- **Cost:** One ref for each file of such a directory.
- **Test:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_gateway_write_overlaps_the_fsync_of_its_directory`
