# Behind a relay, a consistent read never finishes once a busy writer has dozens of tables

Severity: hang. Status: fixed.

- **Found by:** an independent, model-run [history of the SQL endpoint](../../tests/system/endpoint_history/README.md), with a reader that follows another reader.
- **Symptom:** That reader's `/readyz?consistent` always failed after 10 s, without any fault. Its endpoint's consistent reads waited for over 10 s, and `blobpool_sync` for minutes.
- **Cause:** The member awaited each relayed table in turn, and the relay commits its pending relinks before each answer. A round thus took one commit for each table, and has 8 s.
- **Fix:** It awaits 64 tables at once, which share a commit. A round still needs one commit for each 64, and is repeated if a relayed table has appeared or been dropped meanwhile.
- **Test:** `RelayedSynchronizationTest.ManyTablesOfABusyWriterShareTheRelaysCommits`
