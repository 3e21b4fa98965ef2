# A new follow rule makes a crashed follower's reads go backwards

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of leases, followers and promotion.
- **Symptom:** While the source was unreadable, a refused table became readable in an older state.
- **Cause:** A changed filter reset the source's failure count.
- **Fix:** After a crash, a table is refused until its source has caught up, whatever that count.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/replication/test_follower_state.py::test_incomplete_follower_refuses_listing_after_filter_change`
