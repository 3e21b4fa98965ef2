# An outage applies half of a `RENAME TABLE` with several pairs

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse under faults.
- **Symptom:** After `RENAME TABLE live TO old, staged TO live`, the name `live` stayed absent.
- **Cause:** Each pair is one commit, and the agent replayed only the abandoned one.
- **Fix:** The mount asks ClickHouse for the statement's pairs. An outage refuses it only before its first effect. If it
  fails a later commit, the agent's replay has the remaining pairs too. As on a local disk, a crash can still split it.
- **Cost:** One query per renamed table; not timed. Until the replay, the writer shows the pairs that were committed before
  the outage. A statement whose text ClickHouse truncates (`log_queries_cut_to_length`) waits for the end of the outage,
  as a first fix made every such statement do.
- **Test:** `tests/system/regressions/clickhouse_disk/test_interrupted_statements.py::test_outage_fails_a_rename_of_several_pairs_without_splitting_it`
