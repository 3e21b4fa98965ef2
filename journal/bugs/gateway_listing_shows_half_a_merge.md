# One gateway listing shows a merge's input and its output

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A page had a file of a dropped input beside the new content of a replaced part.
- **Cause:** The lister opened each listed part by name, and got its current version.
- **Fix:** A content hash that differs from the listed one restarts the page. By reading, a page that needs
  several lists of parts can still join two states; that was not reproduced.
- **Cost:** More restarts of a page under frequent replacements. Not measured.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_requests.py::test_listing_shows_either_the_inputs_or_the_output_of_a_merge`
