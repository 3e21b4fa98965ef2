"""A statement is durable at its reply, and takes effect whole and in order, or not at all."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import count_detached_parts, run_statements, summarize_server, wait_for_rows
from harness import map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from mount_support import get_metric

pytestmark = pytest.mark.fleet

STRUCTURE = (
    "(p UInt8, id UInt32, value UInt32) ENGINE = MergeTree PARTITION BY p ORDER BY id"
    " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1"
)
STORAGE_CONFIGURATION = """<clickhouse><storage_configuration>
  <disks><encrypted><type>encrypted</type><disk>blobpool</disk><path>encrypted/</path>
    <key>0123456789abcdef</key></encrypted></disks>
  <policies><round_robin><volumes>
    <main><disk>blobpool</disk><disk>default</disk></main>
  </volumes></round_robin></policies>
</storage_configuration></clickhouse>"""
LOCAL_DATABASE = "ENGINE = Atomic SETTINGS disk = 'blobpool_local'"
STORAGES = {
    "pool": ("", ""),
    "local_database": (LOCAL_DATABASE, ""),
    "two_disks": (LOCAL_DATABASE, ", storage_policy = 'round_robin'"),
    "encrypted": (LOCAL_DATABASE, ", disk = 'encrypted'"),
}
ID_QUERY = "SELECT id FROM d.t ORDER BY id"
REPLACE_STATEMENT = "ALTER TABLE d.t REPLACE PARTITION 1 FROM d.source"
DURABILITY_SCRIPTS = {
    "partitions": [
        "ALTER TABLE d.t ATTACH PARTITION 1 FROM d.source",
        "ALTER TABLE d.t REPLACE PARTITION 1 FROM d.source",
        "ALTER TABLE d.source MOVE PARTITION 1 TO TABLE d.t",
        "ALTER TABLE d.t DETACH PARTITION ALL",
        "ALTER TABLE d.t ATTACH PARTITION 1",
        "ALTER TABLE d.t DROP DETACHED PARTITION 2 SETTINGS allow_drop_detached = 1",
        "OPTIMIZE TABLE d.t FINAL DEDUPLICATE",
        "TRUNCATE TABLE d.t",
    ],
    "freeze": [
        "ALTER TABLE d.t ADD PROJECTION by_value (SELECT * ORDER BY value)",
        "ALTER TABLE d.t MATERIALIZE PROJECTION by_value SETTINGS mutations_sync = 1",
        "ALTER TABLE d.t FREEZE WITH NAME 'backup'",
        "ALTER TABLE d.t UNFREEZE PARTITION 1 WITH NAME 'backup'",
    ],
    "mutations": [
        "DELETE FROM d.t WHERE id = 1",
        "ALTER TABLE d.t RENAME COLUMN value TO amount",
        "SYSTEM STOP MERGES d.t; ALTER TABLE d.t DELETE WHERE 1 SETTINGS mutations_sync = 0;"
        " KILL MUTATION WHERE NOT is_done",
        "ALTER TABLE d.t MODIFY SETTING enable_block_number_column = 1,"
        " enable_block_offset_column = 1; UPDATE d.t SET amount = 7 WHERE 1",
    ],
    "deduplication": [
        "ALTER TABLE d.t MODIFY SETTING non_replicated_deduplication_window = 10;"
        " INSERT INTO d.t VALUES (3, 1, 1); INSERT INTO d.t VALUES (3, 2, 2); TRUNCATE TABLE d.t",
        "INSERT INTO d.t VALUES (3, 2, 2); SELECT throwIf(count() != 1) FROM d.t",
    ],
    "tables": [
        "EXCHANGE TABLES d.t AND d.source",
        "DETACH TABLE d.t PERMANENTLY",
        "ATTACH TABLE d.t",
        "CREATE TABLE d.copy CLONE AS d.t",
        "CREATE TABLE d.log ENGINE = Log SETTINGS disk = 'blobpool' AS SELECT 1",
        "TRUNCATE TABLE d.log",
        "CREATE TABLE d.join (id UInt8) ENGINE = Join(ANY, LEFT, id) SETTINGS disk = 'blobpool';"
        " INSERT INTO d.join VALUES (1); INSERT INTO d.join VALUES (2);"
        " ALTER TABLE d.join DELETE WHERE id = 1",
        "TRUNCATE TABLE d.join",
        "DROP DATABASE d",
    ],
}


def start_writer(fleet, storage="pool"):
    writer = fleet.create_server("writer")
    writer.write_configuration("storage", STORAGE_CONFIGURATION)
    writer.restart_with_member()
    database_clause, table_settings = STORAGES[storage]
    run_statements(
        writer,
        f"CREATE DATABASE d {database_clause}",
        f"CREATE TABLE d.t {STRUCTURE}{table_settings}",
        f"CREATE TABLE d.source {STRUCTURE}{table_settings}",
        "INSERT INTO d.t VALUES (1, 1, 1), (2, 2, 2)",
        "INSERT INTO d.source VALUES (1, 10, 1)",
        "INSERT INTO d.source VALUES (1, 11, 1)",
        "ALTER TABLE d.source MODIFY COMMENT 'commits the deferred renames'",
    )
    return writer


def start_reader(fleet):
    [reader] = fleet.start_servers({"reader": ["writer"]})
    wait_for_rows(reader, ID_QUERY, [[1], [2]])
    return reader


def wait_for_staged_part(writer, table):
    wait_until(
        lambda: any(
            part.name.startswith("tmp_") for part in writer.member.client.list_parts(table)
        ),
        "the pool has the staging directory",
    )


def interrupt_statement(fleet, writer, executor, signal_number, statement=REPLACE_STATEMENT):
    """Signals ClickHouse while it waits for the commit of the new parts, and returns a future."""
    emulator = fleet.cluster.emulator
    node_count = get_metric(writer.member, "mount_nodes")

    def is_commit_stalled():
        return (
            get_metric(writer.member, "mount_nodes") > node_count
            and get_metric(writer.member, "mount_pending_transactions") > 0
            and emulator.get_statistics()["fault_count"] > 0
        )

    with emulator.inject_fault("stall", operations=["conditional_put"], delay_seconds=2):
        result = executor.submit(writer.run_query, statement, timeout=30)
        wait_until(is_commit_stalled, "the commit is stalled", interval=0.01)
        writer.send_signal(signal_number)
        assert get_metric(writer.member, "mount_pending_transactions") > 0, "the signal was late"
    return result


@pytest.mark.parametrize(
    ("script_name", "storage"),
    [
        (name, storage)
        for name in DURABILITY_SCRIPTS
        for storage in STORAGES
        if name != "tables" or storage == "pool"
    ],
)
def test_acknowledged_statement_survives_a_kill_of_the_member(fleet, script_name, storage):
    writer = start_writer(fleet, storage=storage)

    def read_state():
        frozen_files = writer.mount_directory.glob(".clickhouse/**/shadow/**/*.*")
        return (
            summarize_server(writer),
            count_detached_parts(writer),
            writer.run_query("SELECT command FROM system.mutations WHERE NOT is_done"),
            {path: path.stat().st_size for path in frozen_files},
        )

    emulator = fleet.cluster.emulator
    for statements in DURABILITY_SCRIPTS[script_name]:
        run_statements(writer, *statements.split("; "))
        # No deferred commit can follow the reply.
        fault_id = emulator.add_fault("throttle", operations=["put", "conditional_put"])
        expected = read_state()
        writer.member.kill()
        emulator.remove_fault(fault_id)
        writer.restart_with_member()
        assert read_state() == expected, statements


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["pause", "kill"])
def test_interrupted_replace_never_shows_old_and_new_rows(fleet, signal_number):
    writer = start_writer(fleet)
    reader = start_reader(fleet)
    with ThreadPoolExecutor() as executor:
        result = interrupt_statement(fleet, writer, executor, signal_number)
        expected = [[2], [10], [11]]

        def has_new_rows():
            rows = reader.run_query(ID_QUERY)
            assert rows in ([[1], [2]], expected)
            return rows == expected

        wait_until(has_new_rows, "the reader has the new rows")
        if signal_number == signal.SIGSTOP:
            writer.resume()
            result.result()
        else:
            assert isinstance(result.exception(), ClickHouseError)
            writer.restart()
    assert writer.run_query(ID_QUERY) == expected


def test_replace_is_one_transaction_also_for_the_next_member_process(fleet):
    writer = start_writer(fleet)
    reader = start_reader(fleet)
    expected = [[2], [10], [11]]
    with ThreadPoolExecutor() as executor:
        interrupt_statement(fleet, writer, executor, signal.SIGSTOP)
        wait_for_rows(reader, ID_QUERY, expected)
        writer.restart_with_member()
    assert writer.run_query(ID_QUERY) == expected


def test_follower_gets_an_attach_after_a_skipped_block_number(fleet):
    writer = start_writer(fleet)
    reader = start_reader(fleet)
    run_statements(
        writer,
        "ALTER TABLE d.t MODIFY SETTING non_replicated_deduplication_window = 10",
        *["INSERT INTO d.t VALUES (1, 3, 3)"] * 2,
        "ALTER TABLE d.t ATTACH PARTITION 1 FROM d.source",
    )
    wait_for_rows(reader, ID_QUERY, [[1], [2], [3], [10], [11]])


def test_concurrent_mutations_are_all_applied(start_fleet):
    writer = start_writer(start_fleet(latency="s3"))
    statements = [
        f"ALTER TABLE d.t DELETE WHERE id = {index} SETTINGS mutations_sync = 1"
        for index in range(16)
    ]
    for _ in range(3):
        writer.run_query("INSERT INTO d.t SELECT 1, number, 0 FROM numbers(16)")
        map_in_parallel(writer.run_query, statements)
        assert writer.run_query(ID_QUERY) == []


def test_mutations_queue_behind_one_that_has_not_started(fleet):
    writer = start_writer(fleet)
    run_statements(
        writer, "INSERT INTO d.t SELECT 1, number, 0 FROM numbers(8)", "SYSTEM STOP MERGES d.t"
    )
    statements = [
        f"ALTER TABLE d.t DELETE WHERE id = {index} SETTINGS mutations_sync = 0"
        for index in range(8)
    ]
    map_in_parallel(writer.run_query, statements)
    run_statements(
        writer,
        "SYSTEM START MERGES d.t",
        "ALTER TABLE d.t DELETE WHERE 0 SETTINGS mutations_sync = 1",
    )
    assert writer.run_query(ID_QUERY) == []


def test_insert_is_committed_before_its_rename_also_after_a_restart(fleet):
    writer = start_writer(fleet)
    writer.restart_with_member()
    with ThreadPoolExecutor() as executor:
        statement = "INSERT INTO d.t VALUES (1, 3, 3)"
        interrupt_statement(fleet, writer, executor, signal.SIGSTOP, statement)
        wait_for_staged_part(writer, "d.t")
        writer.restart_with_member()
    assert writer.run_query(ID_QUERY) == [[1], [2], [3]]


@pytest.mark.parametrize("min_wide_part_size", [0, 1 << 20])
def test_mutated_part_is_committed_whole_before_its_rename(fleet, min_wide_part_size):
    writer = start_writer(fleet)
    run_statements(
        writer,
        "CREATE TABLE d.u (id UInt8, value UInt8, PROJECTION by_value (SELECT * ORDER BY value))"
        f" ENGINE = MergeTree ORDER BY id SETTINGS min_bytes_for_wide_part = {min_wide_part_size}",
        "INSERT INTO d.u VALUES (1, 1)",
        "SYSTEM STOP MERGES d.u",
        "ALTER TABLE d.u UPDATE value = value + 1 WHERE 1 SETTINGS mutations_sync = 0",
    )
    with ThreadPoolExecutor() as executor:
        interrupt_statement(fleet, writer, executor, signal.SIGSTOP, "SYSTEM START MERGES d.u")
        wait_until(
            lambda: any(
                part.name == "tmp_mut_all_1_1_0_2"
                for part in writer.member.client.list_parts("d.u")
            ),
            "the pool has the mutated part",
        )
        writer.restart_with_member()
    assert writer.fetch_value("CHECK TABLE d.u SETTINGS check_query_single_value_result = 1") == 1
    assert writer.run_query("SELECT * FROM d.u") == [[1, 2]]


def test_last_of_concurrent_inserts_of_one_key_is_the_same_after_a_kill(start_fleet):
    fleet = start_fleet(latency="s3")
    writer = start_writer(fleet)
    writer.run_query(
        "CREATE TABLE d.latest (id UInt8, value UInt32) ENGINE = ReplacingMergeTree ORDER BY id"
        " SETTINGS max_bytes_to_merge_at_max_space_in_pool = 1"
    )
    for first_value in range(0, 32, 8):
        map_in_parallel(
            lambda value: writer.run_query(f"INSERT INTO d.latest SELECT 1, {value}"),
            range(first_value, first_value + 8),
        )
        fault_id = fleet.cluster.emulator.add_fault("throttle", operations=["conditional_put"])
        expected = writer.run_query("SELECT value FROM d.latest FINAL")
        writer.member.kill()
        fleet.cluster.emulator.remove_fault(fault_id)
        writer.restart_with_member()
        assert writer.run_query("SELECT value FROM d.latest FINAL") == expected
