"""In an outage every statement that needs the store fails, and all servers agree afterwards."""

import contextlib
import functools
import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from clickhouse_checks import (
    count_detached_parts,
    run_statements,
    summarize_server,
    wait_for_recovery,
    wait_for_rows,
    wait_for_summary,
)
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import ClickHouseError

TRANSIENT_ERROR = "Resource temporarily unavailable|QUERY_WAS_CANCELLED"
OUTAGE_SECONDS = 10
FAULTS = {
    "throttle": ("throttle", {}),
    "stall": ("stall", {"delay_seconds": 600}),
    "refused_puts": ("throttle", {"operations": ["put"]}),
    "lost_replies": ("lost_reply", {}),
}
# Each statement, and the sum of its table's IDs afterwards. The table has the IDs 1, 2 and 3.
STATEMENTS = {
    "INSERT INTO {0} VALUES (10, 0)": 16,
    "INSERT INTO {0} SELECT 1, randomString(1000) FROM numbers(150000)": 150006,
    "INSERT INTO {0} SETTINGS insert_deduplication_token = 'a' VALUES (10, 0)": 16,
    "ALTER TABLE {0} DELETE WHERE id = 1 SETTINGS mutations_sync = 1": 5,
    "DELETE FROM {0} WHERE id = 2": 4,
    "ALTER TABLE {0} DROP PARTITION 1": 2,
    "ALTER TABLE {0} REPLACE PARTITION 0 FROM d.source": 104,
    "ALTER TABLE {0} ATTACH PARTITION 0 FROM d.source": 106,
    "TRUNCATE TABLE {0}": 0,
    "ALTER TABLE {0} ADD COLUMN added UInt8": 6,
    "ALTER TABLE {0} RENAME COLUMN value TO renamed": 6,
    "ALTER TABLE {0} MODIFY COLUMN value Nullable(String)": 6,
    "ALTER TABLE {0} ADD INDEX i value TYPE minmax": 6,
    "ALTER TABLE {0} FREEZE": 6,
    "CREATE TABLE {0}_new AS {0}": 6,
}
TABLES = [f"d.t{index}" for index in range(len(STATEMENTS))]


def create_table(server, table, deduplication_window=0):
    run_statements(
        server,
        f"CREATE TABLE {table} (id UInt64, value String) PARTITION BY id % 2 ORDER BY id"
        f" SETTINGS non_replicated_deduplication_window = {deduplication_window}",
        f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b'), (3, 'c')",
    )


def start_with_tables(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer.run_query("CREATE DATABASE d")
    for table, statement in zip(TABLES, STATEMENTS, strict=True):
        create_table(writer, table, 100 if "deduplication" in statement else 0)
    run_statements(writer, "CREATE TABLE d.source AS d.t0", "INSERT INTO d.source VALUES (100, '')")
    return writer, reader


def expect_failure(server, statement, pattern=TRANSIENT_ERROR):
    start_time = time.monotonic()
    with pytest.raises(ClickHouseError, match=pattern) as error:
        server.run_query(statement, timeout=60)
    cause = re.findall(r"\(([A-Z_]+)\)", str(error.value))[-1:]
    print(f"seconds={time.monotonic() - start_time:.1f} {cause} {statement}")


def run_concurrently(function, server, statements):
    with ThreadPoolExecutor(len(statements)) as executor:
        list(executor.map(lambda statement: function(server, statement), statements))


def check_agreement(writer, reader):
    """Compares the writer's memory with the follower, and with the pool."""
    wait_for_recovery(writer)
    wait_for_rows(writer, "SELECT command FROM system.mutations WHERE NOT is_done", [])
    query = "SELECT create_table_query FROM system.tables WHERE database = 'd' ORDER BY name"
    summary, definitions = summarize_server(writer), writer.run_query(query)
    wait_for_summary(reader, summary)
    writer.restart_with_member(empty_disk=True)
    assert (summarize_server(writer), writer.run_query(query)) == (summary, definitions)
    assert count_detached_parts(writer) == 0


@pytest.mark.fleet
@pytest.mark.parametrize("fault", FAULTS)
def test_statements_fail_without_an_effect(fleet, fault):
    writer, reader = start_with_tables(fleet)
    create_table(writer, "d.renamed")
    run_statements(writer, "CREATE TABLE d.detached AS d.t0", "DETACH TABLE d.detached PERMANENTLY")
    others = ["RENAME TABLE d.renamed TO d.other", "CREATE DATABASE e", "ATTACH TABLE d.detached"]
    for index, engine in enumerate(["Log", "StripeLog", "TinyLog"] * 2):
        table = f"d.f{index}"
        writer.run_query(
            f"CREATE TABLE {table} ENGINE = {engine} SETTINGS disk = 'blobpool'"
            " AS SELECT 1 AS id, 1 AS value"
        )
        others.append(f"TRUNCATE {table}" if index % 2 else f"INSERT INTO {table} VALUES (2, 2)")
    # This definition is too large for its ref's attributes.
    writer.run_query(f"ALTER TABLE d.t12 MODIFY COMMENT '{'x' * 10_000}'")
    writer.restart_with_member()
    summarize_server(writer)
    statements = list(map(str.format, STATEMENTS, TABLES))
    queued_inserts = [f"INSERT INTO {table} (id) VALUES (0), (1)" for table in TABLES]
    kind, rule = FAULTS[fault]
    with fleet.cluster.emulator.inject_fault(kind, access_key=writer.member.access_key, **rule):
        run_concurrently(expect_failure, writer, statements + queued_inserts + others)
        writer.member.wait_for_state("lapsed")
        run_concurrently(expect_failure, writer, statements + others)
    check_agreement(writer, reader)
    for table in TABLES:
        assert writer.fetch_value(f"SELECT sum(id) FROM {table}") == 6
    writer.run_query(statements[2])
    assert writer.fetch_value("SELECT sum(id) FROM d.t2") == 16


@pytest.mark.fleet
@pytest.mark.parametrize("fault", ["throttle", "lost_replies"])
def test_statements_that_an_outage_interrupts_take_effect_at_most_once(start_fleet, fault):
    fleet = start_fleet(latency="s3")
    writer, reader = start_with_tables(fleet)
    scripts = [
        ["INSERT INTO d.t2 VALUES ({0}, '')"],
        ["ALTER TABLE d.t3 UPDATE value = '{0}' WHERE 1 SETTINGS mutations_sync = 1"],
        ["INSERT INTO d.t3 VALUES ({0}, '')"],
        ["INSERT INTO d.t4 VALUES (1, '')", "ALTER TABLE d.t4 DROP PARTITION 1"],
        ["ALTER TABLE d.t5 REPLACE PARTITION 0 FROM d.source"],
        ["ALTER TABLE d.t6 ADD COLUMN c{0} UInt8", "ALTER TABLE d.t6 DROP COLUMN c{0}"],
        ["CREATE TABLE d.n{0} AS d.t0", "DROP TABLE d.n{0} SYNC"],
        ["INSERT INTO d.t7 VALUES (1, '')", "OPTIMIZE TABLE d.t7 FINAL"],
        ["EXCHANGE TABLES d.t8 AND d.t9"],
    ]
    round_counts = [0] * len(scripts)
    has_outage_ended = threading.Event()

    def run_until_failure(index):
        while not has_outage_ended.is_set():
            for template in scripts[index]:
                statement = template.format(1000 + round_counts[index])
                start_time = time.monotonic()
                try:
                    writer.run_query(statement, timeout=60)
                except ClickHouseError as error:
                    print(
                        f"seconds={time.monotonic() - start_time:.1f} {str(error)[:60]} {statement}"
                    )
                    return str(error)
            round_counts[index] += 1
        return None

    kind, rule = FAULTS[fault]
    with ThreadPoolExecutor(len(scripts)) as executor:
        results = executor.map(run_until_failure, range(len(scripts)))
        wait_until(lambda: min(round_counts) > 1, "each script has run twice")
        with fleet.cluster.emulator.inject_fault(kind, access_key=writer.member.access_key, **rule):
            time.sleep(OUTAGE_SECONDS)
            has_outage_ended.set()
        errors = [error for error in results if error]
    assert [error for error in errors if not re.search(TRANSIENT_ERROR, error)] == []
    wait_for_rows(writer, scripts[0][0].format(1000 + round_counts[0]), [])
    check_agreement(writer, reader)
    assert writer.fetch_value("SELECT count() FROM d.t2 WHERE id >= 1000") == round_counts[0] + 1
    assert writer.fetch_value("SELECT sum(id) FROM d.t5") == 104


@pytest.mark.fleet
def test_short_fault_is_invisible(fleet):
    writer, _ = start_with_tables(fleet)
    fleet.cluster.emulator.add_fault("throttle", duration_seconds=4)
    run_concurrently(run_statements, writer, list(map(str.format, STATEMENTS, TABLES)))
    sums = [writer.fetch_value(f"SELECT sum(id) FROM {table}") for table in TABLES]
    assert sums == list(STATEMENTS.values())


@pytest.mark.fleet
@pytest.mark.parametrize("key_prefix", ["", BLOB_PREFIX], ids=["all_keys", "blobs"])
@pytest.mark.parametrize("fault", ["throttle", "stall"])
def test_uncached_queries_fail(fleet, fault, key_prefix):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer.run_query("CREATE DATABASE d")
    columns = ", ".join(f"rand64({index}) AS c{index}" for index in range(50))
    tables = {"d.wide": 0, "d.prewarmed": 0, "d.compact": 1 << 30}
    for table, size in tables.items():
        writer.run_query(
            f"CREATE TABLE {table} ORDER BY c0 SETTINGS min_bytes_for_wide_part = {size} AS"
            f" SELECT {columns} FROM numbers(100000)"
        )
        wait_for_rows(reader, f"SELECT count() FROM {table}", [[100000]])
    queries = [f"SELECT sum(cityHash64(*)) FROM {table}" for table in tables]
    expected_rows = {query: writer.run_query(query) for query in queries}
    # Otherwise the writer's cache would answer during the outage.
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    reader.run_query("SYSTEM PREWARM MARK CACHE d.prewarmed")
    kind, rule = FAULTS[fault]
    with fleet.cluster.emulator.inject_fault(kind, key_prefix=key_prefix, **rule):
        # Embedded ClickHouse does not report the errno of a read.
        pattern = f"{TRANSIENT_ERROR}|CANNOT_READ_ALL_DATA"
        run_concurrently(functools.partial(expect_failure, pattern=pattern), reader, queries * 4)
    for query in queries:
        wait_for_rows(reader, query, expected_rows[query])
    assert count_detached_parts(reader) == 0


@pytest.mark.fleet
def test_log_table_keeps_its_rows_after_its_first_query_has_failed(fleet):
    [writer] = fleet.start_servers({"writer": []})
    engines = ["Log", "StripeLog", "TinyLog"]
    for engine in engines:
        writer.run_query(
            f"CREATE TABLE default.{engine} ENGINE = {engine} SETTINGS disk = 'blobpool'"
            " AS SELECT number AS id, rand64() AS value FROM numbers(20000)"
            " SETTINGS max_block_size = 1, min_insert_block_size_rows = 1"
        )
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    queries = [f"SELECT max(id) FROM default.{engine}" for engine in engines]
    with fleet.cluster.emulator.inject_fault("throttle"):
        pattern = f"{TRANSIENT_ERROR}|CANNOT_READ_ALL_DATA"
        run_concurrently(functools.partial(expect_failure, pattern=pattern), writer, queries)
    for query in queries:
        wait_for_rows(writer, query, [[19999]])


@pytest.mark.fleet
def test_statement_that_begins_in_an_outage_has_no_effect(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
    templates = [
        "INSERT INTO {0} VALUES (10, 0)",
        "ALTER TABLE {0} UPDATE value = value || 'x' WHERE 1",
        "ALTER TABLE {0} DETACH PARTITION 1",
        "ALTER TABLE {0} MOVE PARTITION 1 TO TABLE d.t0",
        "OPTIMIZE TABLE {0} FINAL",
        "EXCHANGE TABLES {0} AND d.t0",
        "ALTER TABLE {0} ATTACH PARTITION 1",
        "TRUNCATE TABLE {0}",
    ]
    for table in TABLES[: len(templates)]:
        create_table(writer, table)
    writer.run_query("ALTER TABLE d.t6 DETACH PARTITION 1")
    expected = summarize_server(writer)
    statements = list(map(str.format, templates, TABLES))
    with fleet.cluster.emulator.inject_fault("throttle"):
        for _ in range(2):
            run_concurrently(expect_failure, writer, statements)
    wait_for_recovery(writer)
    writer.run_query("DROP VIEW default.recovered")
    assert summarize_server(writer) == expected
    assert count_detached_parts(writer) == 1
    assert list(writer.mount_directory.glob(".clickhouse/store/*/*/tmp_*")) == []
    run_statements(writer, *statements)


@pytest.mark.fleet
@pytest.mark.parametrize("fault", ["throttle", "stall"])
def test_statements_fail_if_only_blobs_are_unavailable(fleet, fault):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    writer.run_query("CREATE DATABASE d")
    for table in TABLES[:4]:
        writer.run_query(
            f"CREATE TABLE {table} ORDER BY id SETTINGS min_bytes_for_wide_part = 0,"
            " index_granularity = 1, primary_key_lazy_load = 0"
            " AS SELECT rand64() AS id, rand64(1) AS value FROM numbers(200000)"
        )
    run_statements(writer, "DETACH TABLE d.t0 PERMANENTLY", "ALTER TABLE d.t1 DETACH PARTITION ()")
    # Otherwise the reader's cache would answer during the outage.
    reader.member.kill()
    writer.stop_with_member()
    writer.restart_with_member(empty_disk=True)
    statements = [
        # A retry that is cancelled just as the store recovers can take effect.
        "ATTACH TABLE IF NOT EXISTS d.t0",
        "ALTER TABLE d.t1 ATTACH PARTITION ()",
        "OPTIMIZE TABLE d.t2 FINAL",
    ]
    kind, rule = FAULTS[fault]
    with fleet.cluster.emulator.inject_fault(kind, key_prefix=BLOB_PREFIX, **rule):
        writer.run_query(
            "ALTER TABLE d.t3 UPDATE value = value + 1 WHERE 1 SETTINGS mutations_sync = 0"
        )
        read_errors = "Connection timed out|Too many open files|CANNOT_READ_ALL_DATA"
        pattern = f"{TRANSIENT_ERROR}|{read_errors}"
        run_concurrently(functools.partial(expect_failure, pattern=pattern), writer, statements)
        assert writer.fetch_value("EXISTS TABLE d.t0") == 0
        # It waits until the mutation has stopped, and needs no blob itself.
        writer.run_query("TRUNCATE TABLE d.t3", timeout=60)
    reader.restart_with_member()
    for statement in statements:
        wait_for_rows(writer, statement, [])
    assert writer.fetch_value("SELECT countIf(value != 0) FROM merge(d, '^t')") == 600000
    check_agreement(writer, reader)


@pytest.mark.fleet
@pytest.mark.parametrize(
    "script",
    [
        ["INSERT INTO d.t VALUES ({0}, '')"],
        ["ALTER TABLE d.t DETACH PARTITION 1", "ALTER TABLE d.t ATTACH PARTITION 1"],
        ["ALTER TABLE d.t MODIFY COMMENT '{0}'"],
        ["ALTER TABLE d.t ADD COLUMN IF NOT EXISTS c{0} UInt8"],
        ["CREATE TABLE IF NOT EXISTS d.n{0} AS d.t", "DROP TABLE IF EXISTS d.n{0}"],
    ],
    ids=["insert", "partition", "comment", "column", "table"],
)
def test_kill_in_an_outage_reverts_no_answer(start_fleet, script):
    fleet = start_fleet(latency="s3")
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
    create_table(writer, "d.t", deduplication_window=100)
    query = (
        "SELECT create_table_query, (SELECT count() FROM d.t) FROM system.tables"
        " WHERE database = 'd' ORDER BY name"
    )
    has_started = threading.Event()

    def run_until_failure():
        with contextlib.suppress(ClickHouseError):
            for index in itertools.count(10):
                for template in script:
                    writer.run_query(template.format(index), timeout=60)
                has_started.set()

    with ThreadPoolExecutor() as executor:
        executor.submit(run_until_failure)
        assert has_started.wait(60)
        with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
            time.sleep(OUTAGE_SECONDS)
            answer = executor.submit(writer.run_query, query)
            wait([answer], timeout=2)
            writer.kill()
            writer.member.kill()
    writer.restart_with_member(empty_disk=True)
    assert answer.exception() or answer.result() == writer.run_query(query)


@pytest.mark.fleet
@pytest.mark.parametrize(
    "statement",
    [
        "DROP DATABASE IF EXISTS e",
        "ALTER TABLE d.t COMMENT COLUMN value 'new'",
    ],
)
def test_statement_that_cannot_be_refused_and_its_retry_wait_for_the_store(fleet, statement):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    for database in "de":
        writer.run_query(f"CREATE DATABASE {database}")
        create_table(writer, f"{database}.t")
    with ThreadPoolExecutor() as executor:
        with fleet.cluster.emulator.inject_fault("throttle", operations=["put"]):
            results = [executor.submit(writer.run_query, statement, timeout=60) for _ in range(2)]
            assert not wait(results, timeout=OUTAGE_SECONDS).done
        assert [result.result() for result in results] == [[], []]
    check_agreement(writer, reader)
