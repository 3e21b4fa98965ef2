# Short-lived parts that share a chunk with a dropped part keep its other bytes in the bucket

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** A dropped file was still stored after 30 generations.
- **Cause:** Each insert renews the blob's last use. No round sees a ref to it, so it is neither deleted nor
  repacked.
- **Fix:** A writer renews the evidence of a remembered chunk or part only if that fills its blob. Any other
  is reused after the evidence window only through the pool index, which lists it while a round sees a ref,
  and then the blob is subject to the erasure delay.
- **Cost:** Content that only short-lived parts use is uploaded again about every third generation. So is a
  repeated part without a chunk of 64 KiB, unless it fills its blob.
- **Test:**
  `tests/system/regressions/maintenance/test_blob_lifetimes.py::test_short_lived_parts_do_not_retain_dropped_bytes`
