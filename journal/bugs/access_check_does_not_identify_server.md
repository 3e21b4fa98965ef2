# The mount can miss the start of `clickhouse-server`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run comparison with ClickHouse's source. It was not reproduced with
  `clickhouse-server`.
- **Symptom:** If the periodic disk check runs after the listing of the databases, the mount masks no own table, and one
  that reads a followed table fails the start.
- **Cause:** Only the file of that background check identified ClickHouse's process.
- **Fix:** The file of the server's synchronous access check identifies it too.
- **Cost:** None.
- **Test:** `ServerStartTest.AccessCheckIdentifiesTheServerProcess`
