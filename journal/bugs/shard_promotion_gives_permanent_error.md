# An `INSERT` into a `Distributed` table gets a permanent error while a shard is promoted

Severity: other. Status: fixed.

- **Found by:** an independent, model-run [history of the SQL endpoint](../../tests/system/endpoint_history/README.md), in one of 948 such inserts.
- **Symptom:** The reply had the class `permanent` and "Received from ...: Read-only file system", although a repetition succeeds, and other shards can have taken their rows.
- **Cause:** The endpoint tells a handover from a permanent refusal by asking whether its own server still admits the statement. That server only distributes the rows, so it does.
- **Fix:** That error is an interruption if another server has reported it, so its class is `outcome-unknown`.
- **Test:** `ExceptionsTest.InterruptionIsNotPermanentWhenTheServerIsReadyAgain`
