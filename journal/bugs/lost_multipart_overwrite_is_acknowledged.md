# After a member's restart or lapse, ClickHouse acknowledges a large overwrite through the gateway that was not stored

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse on the gateway.
- **Symptom:** `INSERT INTO FUNCTION s3(...)` with `s3_truncate_on_insert = 1` writes over 32 MiB to an existing key.
  The member is killed, or its lease lapses, between the last UploadPart and the commit of CompleteMultipartUpload. The
  INSERT succeeds, and the key keeps its old content. With a new key, the INSERT fails.
- **Cause:** The gateway answers the repeated Complete with `NoSuchUpload` (`MultipartUploads`, and
  `ObjectWriter::join_pieces` after a lapse). On S3 an upload is durable, so ClickHouse's client takes that error for
  its own earlier success if HeadObject finds the key.
- **Fix:** A Complete of an unknown upload is `InvalidPart` if the key exists with another ETag than the request's parts give. If the ETag matches, the first attempt may have committed, and it stays `NoSuchUpload`.
- **Cost:** One read of the key per such request. A client that begins again only after `NoSuchUpload` now reports an error when it overwrites a key.
- **Test:** `tests/system/regressions/gateway/test_gateway_lost_uploads.py::test_acknowledged_insert_into_an_s3_object_is_stored`
