# A follower fills a replaced dictionary from its source's previous rows

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of a ClickHouse fleet.
- **Symptom:** A follower fills a replaced dictionary from its source's previous rows.
- **Cause:** The dictionary's reload overtook the table's.
- **Fix:** A dictionary waits for the earlier changes of all tables, except those that fail permanently.
- **Cost:** A delayed table delays new dictionaries. Speed was not measured.
- **Test:** `tests/system/regressions/clickhouse_agent/test_followed_table_contents.py::test_replaced_dictionary_waits_for_the_reload_of_its_source`
