# A member exits if it starts while the store answers every write with status 405 or 501

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** It logs that the store does not implement `If-None-Match`, and exits with 1. A running member survives the
  same outage, and so does a starting one with status 500.
- **Cause:** `expect_refusal()` in `src/store/store_probe.cc` takes both statuses for a verdict on the condition, although
  `init` has verified the store and an unconditional PUT would fail too.
- **Fix:** A start treats both statuses as an outage. A first fix compared them with a PUT without a condition, which
  [could revert the configuration](probe_reverts_pool_configuration.md).
- **Cost:** See [intermittent errors](starting_member_exits_on_intermittent_501.md).
- **Test:** `tests/system/regressions/refs/test_start_in_write_outage.py::test_member_starts_after_outage_with_any_status`
