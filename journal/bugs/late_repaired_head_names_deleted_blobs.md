# A rebuilt head that lands late names deleted blobs

Severity: lost data. Status: fixed.

- **Found by:** a model's reading of the repair, then reproduced with real processes, a grace window of 1 s, and a PUT that stalled for 70 s.
- **Symptom:** `repair` copies a follower's ref into the rebuilt head. The follower drops the ref, the collector deletes its blob,
  and then the head's PUT lands. `fsck` reports the missing blob.
- **Cause:** The repair checked its quarantine only before the first attempt of that PUT. No fence changes the ETag of a damaged head.
- **Fix:** While any head is damaged, each round retains the blobs of the last requested quarantine. Another check in the repair would not cover a PUT in flight.
- **Cost:** After an interrupted repair, the blobs of up to six more generations stay until the head is repaired or its member is dropped.
  A leader of an earlier release does not retain them.
- **Test:** `DamagedHeadTest.LateHeadWriteOfARepairNamesNoDeletedBlob` in `tests/unit/maintenance/damaged_head_test.cc`
