"""A follower that has missed some changes of a table loads only their parts."""

from clickhouse_checks import run_statements, wait_for_rows
from known_bugs import xfail_known_bug

PARTITION_COUNT = 50


def count_loaded_parts(server):
    return int(
        server.fetch_value("SELECT sum(value) FROM system.events WHERE event = 'LoadedDataParts'")
    )


def test_follower_loads_only_changed_parts_after_a_restart_of_its_member(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE TABLE t (day UInt32) PARTITION BY day ORDER BY ()",
        f"INSERT INTO t SELECT number FROM numbers({PARTITION_COUNT})",
    )
    wait_for_rows(reader, "SELECT count() FROM t", [[PARTITION_COUNT]])
    initial_count = count_loaded_parts(reader)
    assert initial_count >= PARTITION_COUNT

    reader.member.terminate()
    run_statements(
        writer,
        "INSERT INTO t VALUES (0)",
        "OPTIMIZE TABLE t PARTITION 0 FINAL",
        "INSERT INTO t VALUES (1)",
    )
    reader.member.restart(keep_mount=True)
    wait_for_rows(reader, "SELECT count() FROM t", [[PARTITION_COUNT + 2]])
    with xfail_known_bug("follower_reloads_tables_after_gap"):
        assert count_loaded_parts(reader) - initial_count < PARTITION_COUNT
