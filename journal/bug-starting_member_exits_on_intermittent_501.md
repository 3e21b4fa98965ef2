# A starting member can exit while the store answers only some writes with status 501

Severity: crash. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** It exits with 1 instead of retrying. It starts with the same share of status 500.
- **Cause:** `expect_refusal` in `src/store/store_probe.cc` takes two refused conditional PUTs around one accepted PUT for a store without
  conditions. Four such probes in a row end `MemberCore::open_pool`.
- **Fix:** Not attempted. A start could treat that status as an outage, because `init` has verified the store.
- **Cost:** None yet.
- **Test:** `tests/system/regressions/test_start_with_intermittent_errors.py::test_member_starts_although_most_probe_writes_fail`
