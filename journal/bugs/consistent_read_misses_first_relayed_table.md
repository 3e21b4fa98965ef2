# On a server that follows a writer only through another member, a consistent read can miss that writer's first table

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of `/readyz?consistent`, in 2 of 180 checks.
- **Symptom:** `/readyz?consistent` was 200 just after the writer's first `CREATE DATABASE` and `CREATE TABLE`, and the server had neither.
  The interval ends when the relay has passed one table on, normally within 2 s. Later tables of that writer were not affected.
- **Cause:** `WriterSynchronizer` asks the member's sources, and the writers of the tables that it has. That writer is neither.
  The relay reports its own position, without asking its sources.
- **Fix:** Follow the writer directly. The relay could ask its own sources first, but members follow each other, so the request would need
  a list of the visited members, which changes the peer protocol.
- **Test:** `tests/system/regressions/sql_endpoint/test_relayed_consistency.py`
