# A restored object is "304 Not Modified"

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `Last-Modified` went backwards at a snapshot restore.
- **Cause:** It came from the attributes, which a restore, rename or relink copies.
- **Fix:** It is the later of that time and the ref's.
- **Cost:** The time of an existing object moves to that of its commit.
- **Test:** `tests/system/regressions/gateway/test_gateway_requests.py::test_restored_object_counts_as_modified`
