# A member that starts during status 405 or 501 can revert `pool/config`

Severity: other. Status: fixed.

- **Found by:** a model's reading of the store probe, then reproduced with real processes.
- **Symptom:** A member reads the configuration of format version 1, and its probe gets status 501. Another member migrates the
  pool meanwhile. The configuration then has version 1 again.
- **Cause:** To tell [an outage](starting_member_exits_in_write_outage.md) from a missing feature, the probe wrote the bytes that it had read, without a condition.
- **Fix:** That PUT is [deleted](starting_member_exits_on_intermittent_501.md). The migration's own PUT of the configuration has `If-Match`.
- **Cost:** A member that loses the race for that PUT opens the pool again.
- **Test:** `tests/system/regressions/refs/test_start_in_write_outage.py::test_delayed_probe_keeps_the_configuration_of_a_migrated_pool`
