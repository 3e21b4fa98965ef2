# One page of a gateway listing can show both names of a renamed part, or neither

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A directory is renamed repeatedly between two names, and a common prefix of 1,100 keys sorts between them.
  30 of 500 listings with a delimiter had both names or neither. With 500 keys, none had.
- **Cause:** `KeyLister::read_page()` lists `MaxKeys` + 1 parts at a time, each time from the current state.
- **Fix:** A page opens one listing, and reads all of its ranges from that state (`list_range()`).
- **Cost:** One more call to the member's thread per page. Not measured.
- **Test:** `tests/system/regressions/gateway/test_gateway_page_consistency.py::test_page_with_a_large_common_prefix_shows_one_name_of_a_renamed_part`
