# A starting member can exit while the store answers only some writes with status 501

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** It exits with 1 instead of retrying. It starts with the same share of status 500.
- **Cause:** `expect_refusal` in `src/store/store_probe.cc` takes two refused conditional PUTs around one accepted PUT for a store without
  conditions. Four such probes in a row end `MemberCore::open_pool`.
- **Fix:** A start treats status 405 and 501 as an outage, because `init` has verified the store. The probe's PUT without a condition is deleted.
- **Cost:** On a pool that was copied to a store without conditional writes, a member logs that status and retries instead of exiting.
- **Test:** `tests/system/regressions/refs/test_start_with_intermittent_errors.py::test_member_starts_although_most_probe_writes_fail`
