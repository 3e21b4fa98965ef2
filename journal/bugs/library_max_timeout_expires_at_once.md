# In the C++ library, `Duration::max()` is a timeout of zero

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** `wait_until_live` and `release` failed at once.
- **Cause:** The sum of the time and the timeout overflowed.
- **Fix:** `make_deadline` saturates.
- **Cost:** None expected; not measured.
- **Test:** `TimeoutTest.MaxDurationDoesNotExpire`
