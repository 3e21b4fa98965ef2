# A failback gives an exclusive table two writers

Severity: wrong answer. Status: fixed.

- **Found by:** the simulator (`exclusive_table_shared`), before a release had the catalog.
- **Symptom:** Two members write a table, and one is promoted for the other and then claims the name as exclusive. After the failback both write it.
- **Cause:** A failback restored both writers whatever the table's kind had become.
- **Fix:** It restores both only for a shared table.
- **Cost:** None.
- **Test:** `CatalogTest.FailbackLeavesOneWriterOfATableThatHasBecomeExclusive`
