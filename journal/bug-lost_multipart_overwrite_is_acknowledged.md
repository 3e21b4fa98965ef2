# After a member's restart or lapse, ClickHouse acknowledges a large overwrite through the gateway that was not stored

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of ClickHouse on the gateway.
- **Symptom:** `INSERT INTO FUNCTION s3(...)` with `s3_truncate_on_insert = 1` writes over 32 MiB to an existing key.
  The member is killed, or its lease lapses, between the last UploadPart and the commit of CompleteMultipartUpload. The
  INSERT succeeds, and the key keeps its old content. With a new key, the INSERT fails.
- **Cause:** The gateway answers the repeated Complete with `NoSuchUpload` (`MultipartUploads`, and
  `ObjectWriter::join_pieces` after a lapse). On S3 an upload is durable, so ClickHouse's client takes that error for
  its own earlier success if HeadObject finds the key.
- **Fix:** Not attempted. Proposed: put the process and epoch into the upload ID, and answer a Complete of a lost upload
  with another permanent error, such as `InvalidPart`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_gateway_lost_uploads.py::test_acknowledged_insert_into_an_s3_object_is_stored`
