# ListMultipartUploads ignores its delimiter

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Nested uploads were listed instead of their prefix.
- **Cause:** `list_uploads` did not read the parameter.
- **Fix:** It groups keys as an object listing does.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/gateway/test_gateway_requests.py::test_upload_listing_groups_keys_by_delimiter`
