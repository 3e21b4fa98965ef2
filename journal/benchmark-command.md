# One benchmark command

The manual's figures came from 18 scripts, each with its own output, and were copied by hand from three builds.

| Question | Options | Decision |
|---|---|---|
| How the command runs a scenario | Import its function; start its script | A subprocess. The harness reads `BLOBPOOL_BIN_DIRECTORY` once, so builds can alternate only in separate processes, and a failed scenario does not end the others. |
| How it gets the figures | Parse stdout; a file | A file that `print_report()` appends to. The scripts had five output formats, and they round. |
| Whether another build has a feature | A list of commits; its `serve --help` | The help text. A list would not know the next commit. |
| Which build runs the baselines | All; this checkout's | This checkout's. The `s3` disk does not use the member, and a relative target is compared within one run. |
| A run that fails | Omit it; keep its figures; mark it | It is marked. The scripts verify the answers last, so its figures mean nothing. |

A table refuses results of several commits. `--compact` exists for machines from which only the end of the output returns.

## Removed scripts

No figure of the manual needed these. Commit 8e879576 has them, with the plots of the earlier releases' runs.

| Script | Instead |
|---|---|
| `measure_clickhouse_promotion.py` | `measure_scale.py promotion` |
| `measure_cold_load.py` | `measure_mount.py ref_memory`, for one member |
| `measure_collector_churn.py` | `measure_collector.py` |
| `measure_data_path.py` | `measure_fleet.py`, `measure_small_cache.py`. Nothing measures the stored bytes after repacking. |
| `measure_isolation.py`, `measure_operation.py` | Nothing. The system tests check slow clients and standbys, without timing them. |

## The first tables

[benchmark-results.json](benchmark-results.json) has every run behind the manual's tables, for `--input`. The groups `sustained`, `cache` and `scale` are of 46e256c5,
and the others of 4207e955. Five scenarios have two runs instead of three, and `maintenance`, `many_tables` and `many_local_parts` have none.
46e256c5 still started large loads after small ones, which [was then reverted](load-time-budget.md#changes). Three benchmarks were wrong:

| Benchmark | Error | Effect |
|---|---|---|
| Hot point queries | The baseline's p99 included downloads. | A scan seemed to make them three times as fast. With a warm-up, the ratio is 0.95 and 1.45. |
| The second scan | It had store latency, so the downloads never outran the cache. | b924020 passed too. Without latency it downloads 430 MB again. |
| The collector's two | The generated pool had no catalog. | Every insert failed. A test now inserts into that pool. |
