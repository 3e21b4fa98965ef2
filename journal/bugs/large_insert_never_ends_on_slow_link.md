# Every attempt of a large insert fails on a slow store

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** At 4 MB/s, each attempt to insert 256 MiB timed out after 46 s.
- **Cause:** A pack's timeout included its wait behind the other packs. The wait for upload memory had a fixed
  timeout of 10 s.
- **Fix:** A pack that times out is sent again while the member keeps storing other large packs. A part waits
  for memory for as long as its own uploads are pending.
- **Cost:** If only blob PUTs fail, a write with several packs reports it after the timeout of the largest
  pack in progress, plus at most its own. Not measured.
- **Test:**
  `tests/system/regressions/gateway/test_upload_completion.py::test_insert_succeeds_if_its_packs_queue_behind_each_other`
