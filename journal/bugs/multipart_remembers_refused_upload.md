# One refused blob PUT makes a multipart upload fail permanently

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the collector, the caches and the store.
- **Symptom:** UploadPart returned 200, and every CompleteMultipartUpload then returned 503 with the old 403.
- **Cause:** UploadPart was acknowledged before its PUT had ended, and each commit inherited the failed
  upload.
- **Fix:** [An upload returns only once it is stored](repack_names_abandoned_upload.md), so UploadPart
  itself fails.
- **Cost:** UploadPart waits for its PUT. Not measured.
- **Test:**
  `tests/system/regressions/gateway/test_upload_completion.py::test_upload_part_fails_if_the_store_refuses_its_put`
