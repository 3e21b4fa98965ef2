# `repair` drops a part that a running standby has in its cache

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** After a takeover, the former holder runs as a standby, and has a damaged blob's bytes in its disk cache. `repair` reports the part as lost, and drops it. With that process as the holder, it rebuilds the blob.
- **Cause:** `MemberClient::search_caches` asks only the holder that each head names.
- **Fix:** not attempted. Pass the search on to the standbys, as `StandbyEviction` does with an eviction.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_repair_losses.py::test_repair_rebuilds_a_blob_from_any_running_process`
