# A metadata update discards a PUT that is then acknowledged

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** A copy of a key onto itself overtook a slow PUT. Both got 200, and the old content stayed.
- **Cause:** An overtaken PUT counted as applied just before any later unconditional write, even one that had
  read the key.
- **Fix:** Such a copy no longer counts as an overwrite, so the PUT gets 503.
- **Cost:** The client repeats that PUT.
- **Test:**
  `tests/system/regressions/gateway/test_gateway_requests.py::test_put_that_a_self_copy_overtakes_is_not_acknowledged`
