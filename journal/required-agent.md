# ClickHouse's disk requires the agent

## Problem

`REPLACE PARTITION` and `ATTACH PARTITION FROM` make the same calls up to the rename after which the second is
acknowledged. Under `strace`, `REPLACE PARTITION 1` and `REPLACE PARTITION 3, ATTACH PARTITION 1` even used the same names.
If the mount could not ask ClickHouse, it committed the new parts as *provisional*, hid them from followers, and inferred
the outcome from later reads, listings and thread exits. A crash in between left the old and the new rows.

A restore with `--clickhouse-stopped` likewise replaced a table that the agent had not unloaded, and left state that later
promotions misread.

## Options

| Option | Result |
|---|---|
| More evidence for provisional parts | None exists at the crash, because the calls are equal. |
| Refuse only `REPLACE PARTITION` without an agent | The mount cannot recognize it. The other paths without an agent would stay, with their own limits. |
| Require the agent, and fail a rename whose statement or range is unknown | Chosen. It deletes the provisional state from the mount, the refs' tags and the followers. |

## Consequences

- A copy that skips no block number, or whose partition has no older part, cannot replace anything. It needs no answer.
- An `ALTER` with both commands is refused at its first copied part, even if that one is harmless. Otherwise its first
  command would take effect, and its second fail.
- The range is unknown if two block numbers were skipped with an insert into the partition between them. The refused
  statement's numbers are recorded, so they cause no second refusal.
- An insert can be published before a mutation with a lower number. Counting that number as skipped failed 13 of 150
  `REPLACE PARTITION` statements beside four inserting clients and a loop of mutations. With the number removed from the
  gaps when the mutation's file appears, none of 400 failed, nor any of 400 beside inserts alone.
- A stored ref with the provisional tag is an ordinary part, as it was after its writer's restart.
