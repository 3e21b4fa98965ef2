# A planned promotion briefly fails statements on a `Null` table, on a `Set` or `Distributed` table with a view, and some `Merge` patterns

Severity: other. Status: open.

- **Found by:** an independent, model-run audit of the limits that the manual and the journal record.
- **Symptom:** A `SELECT` of a `Null` table gets `UNKNOWN_TABLE`. [The manual](../../docs/clickhouse.md#promotions)
  has the other cases, which have no test.
- **Cause:** The agent detaches such a table instead of exchanging it, because an `INSERT` that has resolved it would
  find no view under the swap name.
- **Fix:** Not attempted. Without the detachment, an acknowledged `INSERT` could skip the view.
- **Cost:** Not measured.
- **Test:**
  `tests/system/regressions/clickhouse_disk/test_statements_beside_replacements.py::test_select_of_null_table_continues_during_promotion`
