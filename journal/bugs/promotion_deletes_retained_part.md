# A promotion deletes a retained replica in the old writer's table if its origin has dropped it

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of promotion and replication.
- **Symptom:** A writer follows a spare, gets its part of a table that both write, and removes the rule. The spare drops
  the part, and is promoted. The writer then drops the last ref. The released programs keep it.
- **Cause:** A promotion makes each of its two members' drops reach the other's followers. The first fix was deleted with the search for dropped
  replicas, and the loss was documented instead. An independent, model-run test of the operator's commands found a shorter path to it: after `follow remove`
  and a drop on the writer, `member drop` is refused and advises `--to`, which deleted the follower's table. The released `member drop` keeps it.
- **Fix:** The promotion is refused before any effect, and a failover leaves that table out. The members' states are read only if the new writer
  has had a part of its own in a moved table, or a replica that it no longer follows.
- **Other options:** A snapshot on the holder needs an own transaction inside a relink, and cannot tell a retained replica from a lagging relay's.
  A new version at `follow remove` duplicates the rows of later merges.
- **Cost:** Two more GETs per promotion. Not checked: a table that the new writer creates later.
- **Since then:** [Every moved table is checked](promotion_deletes_retained_part_of_new_table.md).
- **Test:** `tests/system/regressions/replication/test_promotion_with_retained_replicas.py`
