# Short-lived parts that share a chunk with a dropped part keep its other bytes in the bucket

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** A dropped file was still stored after 30 generations.
- **Cause:** Each insert renews the blob's last use. No round sees a ref to it, so it is neither deleted nor
  repacked.
- **Fix:** not attempted. `Deduplicator::publish_part` should not renew the evidence of a reused blob.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_blob_lifetimes.py::test_short_lived_parts_do_not_retain_dropped_bytes`
