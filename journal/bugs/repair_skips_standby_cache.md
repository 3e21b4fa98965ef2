# `repair` drops a part that a running standby has in its cache

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After a takeover, the former holder runs as a standby, and has a damaged blob's bytes in its disk cache. `repair` reports the part as lost, and drops it. With that process as the holder, it rebuilds the blob.
- **Cause:** `MemberClient::search_caches` asks only the holder that each head names.
- **Fix:** A standby's poll has its address. A repair asks each holder for its standbys, and searches their
  caches after the holders'.
- **Cost:** 3 s for a repair that has a damaged blob or node pack, during which the standbys poll. A standby
  that polls but does not answer fails the repair with a transient error.
- **Test:**
  `tests/system/regressions/maintenance/test_repair_losses.py::test_repair_rebuilds_a_blob_from_any_running_process`
