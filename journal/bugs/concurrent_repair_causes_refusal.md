# A repair refuses a restored head that a concurrent repair has already repaired

Severity: other. Status: fixed.

- **Found by:** the simulator, with `--seed 1674` (`repair_refused`).
- **Symptom:** `repair` fails with `conflict`, because a follower's log "starts too late", and advises dropping the member.
- **Cause:** It compared heads from before the other repair, and then read logs that were trimmed after it.
- **Fix:** After a refusal it reads the member again, and fails transiently if that has been repaired meanwhile.
- **Cost:** One more load of the member's state before a refusal.
- **Test:** The simulator's incident `earlier_head_restored`.
