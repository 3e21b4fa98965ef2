# `convert-sql` leaves a `Replicated` database's settings, and adds a table's setting after `EMPTY`, `POPULATE` or `FORMAT`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the converter, on 71 statements in the style of migration tools.
- **Symptom:** ClickHouse refused the converted statement, with `UNKNOWN_SETTING` or a syntax error.
- **Cause:** Only the arguments of a `Replicated` database were removed. The end of an engine's clauses was not recognized at
  `EMPTY DEFINER`, at `EMPTY` or `POPULATE` before `SQL SECURITY`, or at an output format.
- **Fix:** The database's settings are removed with its engine, and those clauses end the engine's.
- **Test:** `SchemaConversionTest.AddsSettingAfterLastEngineClause` and `RemovesOnlyKeepersArguments`
