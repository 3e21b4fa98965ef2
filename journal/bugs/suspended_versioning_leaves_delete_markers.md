# The advice to suspend versioning leaves a delete marker for each collected blob

Severity: other. Status: fixed.

- **Found by:** a model-run review of the code against S3's documentation.
- **Symptom:** `init` advised suspending versioning, and then accepted the bucket silently. There, each DELETE inserts a delete
  marker. Keys are never reused, so the markers stay forever.
- **Cause:** The check took `Suspended` for unversioned.
- **Fix:** With either status, the check warns unless a lifecycle rule with `ExpiredObjectDeleteMarker` covers the whole prefix,
  and it no longer advises suspending. It does not refuse the bucket, because the pool stays correct, and released pools use such buckets.
- **Test:** `S3StoreTest.SuspendedVersioningNeedsARuleThatRemovesAllDeleteMarkers`
