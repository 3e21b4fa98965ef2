# The gateway acknowledges a write without the ACL or encryption that it requests

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run audit of [the recorded limits](../recorded-limits.md).
- **Symptom:** PutObject with `public-read`, a grant or a KMS key got 200. The object was private, and had the pool's
  encryption, or none.
- **Cause:** The gateway did not read those header fields.
- **Fix:** Such a write gets 501, unless the ACL grants only the owner access, and the encryption is the pool's own.
- **Cost:** A client that is configured to request encryption needs the same `--server-side-encryption` on the member.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_protection_headers.py::test_write_gets_its_acl_and_encryption_or_is_refused`
