# HAProxy repeats an `INSERT` on its readers' port, which duplicates the rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run evaluation in the role of an operator.
- **Symptom:** A reader was killed during an `INSERT` into a `Distributed` table. The client got one success, and the writer had two rows.
- **Cause:** `packaging/haproxy.cfg` repeated every request on that port, on the assumption that a reader refuses every write.
- **Fix:** A `POST` is repeated only if it begins as a query and lacks the word `INSERT`. ClickHouse runs a `GET` read-only.
  Making the port read-only was rejected: inserts into `Distributed` tables use it, and a user whose profile has `readonly = 1`
  cannot send `readonly=2`.
- **Cost:** A query with the word `INSERT`, a compressed body, or a nested comment at its start gets 502 when its reader is lost.
- **Test:** `tests/system/regressions/sql_endpoint/test_haproxy_retries.py::test_only_queries_are_repeated_on_another_reader`
