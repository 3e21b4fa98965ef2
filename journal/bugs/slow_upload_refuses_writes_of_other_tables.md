# The upload of a closed file makes every API and gateway write fail with 503

Severity: other. Status: fixed.

- **Found by:** a model-run test of the mount beside the API and the gateway.
- **Symptom:** While the mount slowly uploaded a closed file of 64 MiB, 6 of 6 writes through the API and the gateway got 503
  after 7 s. ClickHouse's inserts into every table waited for such an upload too.
- **Cause:** The fix of [an overtaken close](put_overtakes_closed_file_of_other_name.md) made a request wait for all of the mount's
  pending transactions, and those were committed strictly in the order of their calls.
- **Fix:** A request waits for the transactions of its own tables, and a transaction of ClickHouse's table overtakes the uploads that it
  [does not depend on](../commit-order.md).
- **Cost:** A write to the file's own table still waits, and gets 503 after 7 s. A write to another table can be durable before the file.
- **Tests:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_upload_of_a_closed_file_delays_no_write_of_another_table`,
  `tests/unit/clickhouse/commit_order_test.cc`
