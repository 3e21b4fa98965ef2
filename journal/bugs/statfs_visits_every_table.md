# An idle writer's CPU use grows with the square of its tables

Severity: other. Status: fixed.

- **Found by:** an independent, model-run scale test.
- **Symptom:** With 10,000 tables, an idle writer's member takes 0.8 cores.
- **Cause:** Each `statfs` took the disk cache's size from the member's status, which visits every table. ClickHouse's rate of
  `statfs` calls grows with its tables too.
- **Fix:** `statfs` reads only that counter. The member then takes 0.2 cores.
- **Cost:** None.
- **Test:** None asserts a cost. `bench/measure_scale.py --tables 10000 --parts 10000 --zipf-exponent 0 idle` measures it.
