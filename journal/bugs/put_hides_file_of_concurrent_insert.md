# A PutObject with `If-None-Match` succeeds, and hides the file of a part that was committed during the request

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a suspected defect of the gateway.
- **Symptom:** The API inserts the part `day`, with the file `rows`, during a PutObject of the absent key `day/rows`.
  A GetObject returns the file. The PutObject then gets 200 instead of 403, even with `If-None-Match: *`, and later reads
  of the key return the object.
- **Cause:** `ObjectWriter::commit_in_order()` looks for a part's file before the commit, and does not see a pending
  transaction. The commit's precondition checks only the part that has the key's own name.
- **Fix:** The commit checks each ancestor of an absent key inside its batch (`ancestor_precondition`), and the gateway refuses
  any new key under a part that is no object. The lookup before the commit is deleted, so nothing can reorder a key's writes. A
  part that the mount is committing precedes the request through its lock.
- **Cost:** One ref lookup for each `/` of a new key, as before. A key under a part gets 403 also if the part has no such file.
- **Test:**
  `tests/system/regressions/gateway/test_put_beside_insert_of_its_key.py::test_conditional_put_does_not_hide_a_file_that_was_read`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_gateway_refuses_a_key_under_a_part`
