# With `dictionaries_lazy_load = 0`, a follower never gets a replaced dictionary

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** With `dictionaries_lazy_load = 0`, a follower never gets a replaced dictionary.
- **Cause:** Its source table was resolved in `.blobpool`.
- **Fix:** The follower's definition adds `DB`.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_eagerly_loaded_dictionary_is_replaced`
