# The gateway answers 404 for a key while the part `day` replaces the part `day/hour`, although both have it

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A GetObject or HeadObject of `day/hour/rows` overlaps the insert of `day`, with the file `hour/rows`, that
  replaces `day/hour`, with the file `rows`. It gets 404. The key exists before and after that transaction.
- **Cause:** `resolve_file_key()` looks up each prefix in a separate read, the shortest first. After a miss,
  [`resolve_key()`](key_is_absent_during_split.md) repeats only the lookup of an object.
- **Earlier attempt:** One attempt was discarded. It looked up all prefixes of a key in one listing, which passed the test. But an independent,
  model-run test moved a file between a part and a nested one, and got 404 in 9 of 2,818 reads, against none of 2,687 before.
- **Fix:** The key and all its prefixes are looked up in one listing. If a part is gone or has other content when its manifest is
  opened, the whole lookup is repeated; the earlier attempt took that for an absent key. After 8 attempts the answer is 503.
- **Cost:** One more call of the member for a read of an object. Not timed.
- **Test:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_key_exists_while_a_part_replaces_a_nested_one`
