"""An outage fails the stalled queries even if they have reached ClickHouse's concurrency limit."""

from concurrent.futures import ThreadPoolExecutor, wait

from clickhouse_checks import find_error, run_statements
from harness import BLOB_PREFIX

QUERY_LIMIT = 16
SETTING = "max_concurrent_queries_for_all_users"
PROFILE = (
    f"<clickhouse><profiles><default><{SETTING}>{QUERY_LIMIT}</{SETTING}>"
    "</default></profiles></clickhouse>"
)
# It is exempt from the limit, so that no statement of the agent causes its refusal.
QUERY = f"SELECT sum(value) FROM default.t SETTINGS use_uncompressed_cache = 1, {SETTING} = 0"


def test_outage_fails_cache_users_at_the_query_limit(fleet):
    writer = fleet.create_server("writer", arguments=["--cache-size", "0"])
    writer.write_configuration("query_limit", PROFILE, "users.d")
    writer.restart_with_member()
    run_statements(
        writer,
        "CREATE TABLE default.t (id UInt64, value UInt64) ORDER BY id"
        " SETTINGS min_bytes_for_wide_part = 0",
        "INSERT INTO default.t SELECT number, cityHash64(number) FROM numbers(1000000)",
    )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    assert writer.fetch_value("SELECT count() FROM default.t") == 1000000
    with (
        ThreadPoolExecutor(QUERY_LIMIT) as executor,
        fleet.cluster.emulator.inject_fault("throttle", key_prefix=BLOB_PREFIX),
    ):
        queries = [executor.submit(find_error, writer, QUERY) for _ in range(QUERY_LIMIT)]
        waiting_queries = wait(queries, timeout=30).not_done
    assert not waiting_queries
