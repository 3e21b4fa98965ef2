# In the C++ library, a repeated key with other bytes is acknowledged

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Success without effect, for other attributes or for other bytes after `append_stored_file`.
- **Cause:** The request's checksum left out the attributes, and every file with any content from a base.
- **Fix:** It covers the attributes and `is_overwrite`, and leaves out only a base's chunks.
- **Cost:** The retry of such a request across the upgrade is `conflict`.
- **Test:** `MutationTest.KeyCoversAttributesAndBytesBesideAStoredFile`
