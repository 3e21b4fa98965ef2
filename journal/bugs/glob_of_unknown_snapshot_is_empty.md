# fsspec's `glob` and `find` return no paths for an unknown snapshot

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** With a misspelled, deleted or expired `snapshot`, every table appears empty instead of raising an error.
- **Cause:** `BlobpoolFileSystem.find` takes the snapshot's `not_found` for an absent path.
- **Fix:** For an absent path, `find` lists the root of the snapshot, which raises if that is absent.
- **Cost:** One more request for an absent path in a snapshot.
- **Test:**
  `tests/system/regressions/python_client/test_client_silent_results.py::test_glob_of_a_deleted_snapshot_is_not_empty`
