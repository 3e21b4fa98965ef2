# With SSE-KMS, every request calls KMS, so lease renewals share the account's KMS quota

Severity: other. Status: fixed.

- **Found by:** a model-run review of the code against S3's documentation.
- **Symptom:** Inferred, not reproduced, since no test store has a KMS quota: other traffic of the account can throttle renewals,
  which their reserved connections cannot prevent.
- **Cause:** Uploads named `aws:kms` without requesting a Bucket Key, and nothing checked the bucket's default.
- **Fix:** Uploads with `aws:kms` request a Bucket Key. `init` and `check-store` warn about a default of `aws:kms` without one, and
  about `aws:kms:dsse`, which cannot have one. The header is not sent for the bucket's default: that would change the encryption
  context of a bucket whose owner has decided otherwise.
- **Test:** `S3StoreTest.SendsChecksumAndEncryptionHeaders`, `S3StoreTest.WarnsAboutKmsWithoutABucketKey`
