# A follower's `Buffer` table acknowledges rows for 250 ms after its `CREATE`, `RENAME` or `EXCHANGE`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the guards of `Buffer` tables.
- **Symptom:** An `INSERT` that directly follows the statement succeeds. No flush can write its rows while another member writes the destination.
- **Cause:** Only a periodic update attached the guard, and a guard belongs to one name.
- **Fix:** The mount attaches the guard before it renames the definition's file, which each of these statements does. If that fails, the statement
  fails without effect. Attaching it at the `fsync` of the temporary definition was built first, and covered neither `RENAME` nor `CREATE OR REPLACE`.
- **Cost:** Such a statement waits for up to two statements of the mount.
- **Test:**
  `tests/system/regressions/clickhouse_promotion/test_buffer_table_handovers.py::test_buffer_table_of_a_follower_refuses_the_first_insert_under_each_new_name`
