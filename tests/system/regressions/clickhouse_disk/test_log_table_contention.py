"""Concurrent inserts into a Log table do not starve its other statements."""

from clickhouse_tables import repeat_in_background
from known_bugs import xfail_known_race
from promotion_support import try_query

CLIENT_COUNT = 32


def test_select_gets_the_lock_of_a_log_table_beside_inserts(fleet):
    [server] = fleet.start_servers({"db1": []})
    server.run_query("CREATE TABLE t (id UInt64) ENGINE = StripeLog SETTINGS disk = 'blobpool'")
    fleet.cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
    insert = "INSERT INTO t SELECT 1 SETTINGS lock_acquire_timeout = 10"
    select = "SELECT sum(id) FROM t SETTINGS lock_acquire_timeout = 10"
    with repeat_in_background(*[lambda: try_query(server, insert)] * CLIENT_COUNT):
        xfail_known_race(
            "log_table_inserts_starve_statements",
            lambda: "TIMEOUT_EXCEEDED" not in try_query(server, select),
            max_attempt_count=50,
        )
