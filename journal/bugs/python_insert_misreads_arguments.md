# `insert_part` truncates a buffer of wide items, and ignores an iterator in `replace`

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A `memoryview` of three 4-byte items is acknowledged, and stored as 3 bytes. With an iterator in `replace`, the insert succeeds and drops nothing. Both are outside the annotated types, but neither is refused.
- **Cause:** `_TarEntry` takes `len` for the size in bytes, and `urlencode` sends the iterator's `repr` as a part's name.
- **Fix:** A buffer is converted to bytes, and an iterator to a list.
- **Cost:** One copy of a buffer that is not `bytes`.
- **Test:**
  `tests/system/regressions/python_client/test_client_silent_results.py::test_insert_stores_all_bytes_of_a_buffer_or_fails`
