# After a slow plan, a successor attempts a failover from a writer that has restarted

Severity: other. Status: fixed.

- **Found by:** the simulator, at seed 154. It was not reproduced with real processes.
- **Symptom:** The successor attempted a failover, although another process of the writer had mounted the namespace.
- **Cause:** While `Failover::replace_silent_writer()` awaited its plan, the failure detector kept probing the former
  holder's address. The decision then used the head from before the plan.
- **Fix:** If the plan has taken longer than the takeover timeout, the successor reads the head again before it decides.
- **Cost:** Such a failover waits for one more head read. Not measured.
- **Test:** Only that seed of the simulator. There is no dedicated regression test.
