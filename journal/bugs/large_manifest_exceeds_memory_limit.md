# A part with about a million chunks takes a member above a small `--memory-limit`

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A 16 MB tar with 32,000 hard links took a writer with a limit of 256 MiB to about 670 MiB.
- **Cause:** No budget counts the building, encoding or decoding of a manifest.
- **Fix:** Not attempted in code. A budget cannot fix it: a decoded chunk takes about 200 bytes, so this one manifest nearly fills the limit
  before it is encoded. Manifests would have to be built, stored and read in pages, which changes their format.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_large_manifest_stays_within_the_limit`
