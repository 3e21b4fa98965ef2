# A mutation stays postponed for over 30 s after a long outage

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run test of the recorded faults.
- **Symptom:** Attempts of a mutation were 5, 8, 18 and 35 s apart, so its row remained 30 s after the outage.
- **Cause:** A long statement other than SELECT or INSERT lets the agent fail the reads of every mutation. ClickHouse
  doubles its backoff each time, and nothing resets that.
- **Fix:** `KILL MUTATION` resets the table's backoff, even if no mutation has its ID. The agent sends it with an absent
  ID, through an alias of `mutation_id`, after each merge or mutation that it has failed, and at its start. A profile
  with `prefer_column_name_to_alias = 1` would select no row, so the agent's listings disable that setting. With cached
  parts, the mutation already continued at once before this fix; one whose reads fail did not. An earlier attempt set
  `max_postpone_time_for_failed_mutations_ms = 16000` in the configuration, which changes local tables too.
- **Cost:** While a statement is overdue in an outage, a mutation is attempted about once a second. An own table's
  mutation that fails for another reason restarts its backoff too. The agent's user needs the privileges of `KILL MUTATION`.
- **Test:** `tests/system/regressions/clickhouse_agent/test_mutation_backoff.py::test_mutation_continues_within_the_recovery_time`
