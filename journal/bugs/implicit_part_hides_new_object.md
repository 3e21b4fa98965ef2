# The mount hides an object that the gateway puts under a directory which an `fsync` has made a part

Severity: wrong answer. Status: fixed.

- **Found by:** a model-run test of a suspected defect of the mount.
- **Symptom:** A program creates `day/rows` on the mount, and synchronizes `day`. A later PutObject of `day/other`
  succeeds, and the gateway serves it, but the mount only counts it in `blobpool_mount_hidden_refs`.
- **Cause:** The directory has become one part, which hides every ref under its path.
- **Earlier attempt:** One attempt was undone. The gateway let the mount split the part before the put, and both the writer's and a
  follower's mount then showed the object. But the split replaces the part's other keys: a CopyObject from `day/rows` to
  `day/copy` failed with `NoSuchKey`, and a GET of `day/rows` with its earlier ETag with 412. A fix without a split needs
  refs inside a part's directory, which the mount's tree does not allow.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md). The gateway refuses a new key under any part.
- **Cost:** One ref for each file of such a directory.
- **Test:**
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_object_under_a_synchronized_directory_is_visible`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_gateway_refuses_a_key_under_a_part`
