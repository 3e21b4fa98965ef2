# An inherited idempotency key accepts other operations

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** A drop with the key of the old writer's insert succeeded on the new writer.
- **Cause:** An inherited record with another request checksum counted as absent.
- **Fix:** Such a commit fails with `conflict`, as on the old writer.
- **Cost:** Clients of two writers must not use equal keys for different commits.
- **Test:** `tests/system/regressions/replication/test_inherited_keys.py::test_inherited_key_conflicts_with_other_operations`
