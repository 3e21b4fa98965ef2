"""A statement that begins in an outage gets a reply before its end."""

from concurrent.futures import ThreadPoolExecutor, wait

from clickhouse_checks import find_error, run_statements
from clickhouse_tables import MERGE_TREE, create_tables
from known_bugs import xfail_known_bug

# Twice the time after which an outage has failed every statement that can fail.
REPLY_TIMEOUT = 20


def has_reply_in_outage(fleet, server, statement):
    with ThreadPoolExecutor() as executor, fleet.cluster.emulator.inject_fault("throttle"):
        return bool(wait([executor.submit(find_error, server, statement)], REPLY_TIMEOUT).done)


def test_mapped_read_gets_a_reply_in_an_outage(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t SELECT rand64() FROM numbers(300000)")
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    query = "SELECT sum(id) FROM d.t SETTINGS local_filesystem_read_method = 'mmap'"
    has_reply = has_reply_in_outage(fleet, writer, query)
    with xfail_known_bug("mapped_read_waits_through_outage"):
        assert has_reply


def test_drop_in_a_local_database_gets_a_reply_in_an_outage(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'",
        f"CREATE TABLE local.t {MERGE_TREE} AS SELECT 1",
    )
    has_reply = has_reply_in_outage(fleet, writer, "DROP TABLE local.t SYNC")
    with xfail_known_bug("local_drop_waits_through_outage"):
        assert has_reply
