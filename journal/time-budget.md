# Where the time goes at the mission's load

## Question

Do 20 readers with 100,000 parts in 1,000 tables hold 2 GB/s of SQL inserts, with merges, retention, the collector and verified
queries through the SQL endpoint, and through five kinds of fault? How far is each phase from the hardware's limit, and what breaks
first above that load?

## Method

`measure_mission.py` runs the load, `sample_machine.py` runs on every machine, and `summarize_mission.py` computes the figures.

- The parts follow Zipf's law, up to 13,359 in one table, and the largest tables also receive the most inserts.
- Each second brings 33 inserts of 60 MB that expire after 45 s, 5 of 40 KB that never expire, 20 queries of 100,000 recent rows and 10 of
  an old part. Each large insert is read back after 15 s. All go to a random reader's endpoint, open loop. The servers generate the rows, so no client's link is counted.
- The writers follow nobody. The readers follow them, and so does one spare with `--failover-for` every writer.
- The store is the emulator on 22 machines, with `s3-strict` and a grace window of 5 s.
- The machines are virtual, and their links are tunnels that use their own cores. A link carried 389 and 517 MB/s of plain TCP in two tests.
  **The hypervisor withheld up to 79% of the CPU time that a machine demanded** (*steal*), and that changed by the minute. Each figure is one run.

## First run: 16 writers of 8 cores, readers of 4

At 5024d35f. The fleet did not hold 2 GB/s, so that ran for 135 s, and the faults ran at 1.2 GB/s. One reader was down or starting until the outage.
Times are seconds; `>` means that the observation ended first.

| Phase | Limit | How the limit is counted | Half | 90% | Last | Why the last ones were last |
|---|---|---|---|---|---|---|
| Ingest, GB/s | 2.6 | 16 links of 389 MB/s, and 2.4 bytes sent for each inserted one | | | 1.86 | Writers with 65 to 71% steal refused 6% of the inserts |
| Start of the writers, empty disks | 2.7 | The largest has 17,400 parts; ClickHouse loads 9,300 a second from a local disk; 0.8 s to mount | 4.8 | 15 | 34 | 75 and 79% steal |
| Start of the readers, empty disks | 12 | The same for 100,000 parts; that rate was measured on more cores | 77 | 166 | >200 | 45 to 63% steal |
| An insert is acknowledged | 0.53 | 0.24 s of CPU for its rows, 0.15 s on the link, a PUT and a head write | 2.0 | 6.4 | p99 48 | Queued on those writers |
| It is visible and read once; the median insert | 0.2 | A head write, the manifest's GET, a refresh, and four columns' GETs | 0.73 | 2.7 | >44 | The reader that was down |
| A query of recent rows | 0.13 | A GET for each of four columns, and 1.6 MB | 0.46 | 1.5 | p99 15 | Readers with 40 to 57% steal |
| A query of an old part | 0.04 | One GET, and the pruning | 0.07 | 0.58 | p99 14 | The same |
| After 40 s of 80% 503s: readers | 1 | One round of GETs and refreshes | 9.1 | 19 | >64 | Steal, and the starting reader. No lease lapsed. |
| After 40 s without the store: writers | 0.2 | A GET and two head writes | 0.42 | 0.63 | 0.82 | |
| The readers | 1 | As after the storm | 0.81 | 17 | 27 | Not isolated; they had 31 to 40% steal |
| A writer's power loss: its busiest table is writable | 2.4 | The timeout of 1.5 s, and 8,350 parts | | | 7.1 | Detection took 2.0, the promotion of 63 tables 1.9, and loading the rest |
| A reader that was cut off for 40 s | 1 | As after the storm | | | >95 | It reloads every table that was written meanwhile |
| A restart of only the member: writers, from SIGTERM | 2.3 | The endpoint's delay of 1.5 s, and the mount | 5.0 | 7.2 | 12 | The old process's exit |
| The readers | 3 | The same, and a refresh | >70 | | >125 | They reload every table that was written meanwhile |
| Garbage is reclaimed | 25 | Three generations of 8 s | | | unbounded | While a reader was stale, 64 GB of parts kept up to 285 GB reachable |

No answer was wrong. The final check of the permanent rows could not run: the garbage exhausted the memory of an emulator machine during the rolling restart.
The requests cost $4,030 a month at 1.86 GB/s.

| Share of the cores' time at 2 GB/s | Writers | Readers | Emulator | Readers during their start |
|---|---|---|---|---|
| ClickHouse | 27% | 18% | | 22% |
| The member; the emulator | 17% | 17% | 10% | 11% |
| Sending: the tunnel | 6% | 5% | 6% | 1% |
| Waiting for the hypervisor | 22% | 14% | 17% | 13% |
| Waiting for the disk or a FUSE read | 1% | 7% | 0% | 0% |
| Idle | 27% | 36% | 57% | 53%, since most had finished |

The median writer sent 308 MB/s, which is 60 to 79% of its link.
