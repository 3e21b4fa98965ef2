# After an interrupted `member drop` of a diverged member whose name is reused, followers refuse its tables until a `repair`

Severity: other. Status: fixed.

- **Found by:** the simulator, with `--seed 4217798` at 43652a99 (`no_recovery`).
- **Symptom:** `member drop` of a diverged member fails or is killed after it has retired the head. `member ls` shows `retired`, but followers
  still answer 503 for the member's tables. Repeating the drop ends that, but only until a new member has the name. After that it takes
  `repair`, as the error says. Release 91f9ec8 has the bug too.
- **Cause:** `drop_member` retires the head, and then sets `Registration::is_dropped` in `pool/state`. `Registration::is_diverged()` depends only
  on the second write. A new member of that name registers without making it, and `member drop` then selects the new registration.
- **Fix:** The write that registers the new member marks its predecessors as dropped. The upgrade marks every retired registration.
- **Test:**
  `tests/system/regressions/maintenance/test_interrupted_member_drop.py`,
  `tests/system/regressions/upgrade/test_upgraded_dropped_members.py::test_upgrade_completes_an_interrupted_drop`
