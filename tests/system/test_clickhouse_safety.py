"""ClickHouse acknowledges nothing that the pool lacks, whatever fails and whatever is set."""

import signal

import pytest

from clickhouse_checks import (
    run_statements,
    summarize_table,
    wait_for_result,
    wait_for_rows,
)
from harness import wait_until
from harness.clickhouse import ClickHouseError
from pool_checks import get_blob_bytes
from raw_api import list_problem_kinds


def start_writer(fleet, settings="index_granularity = 8192", arguments=()):
    [writer] = fleet.start_servers({"writer": []}, arguments=arguments)
    run_statements(
        writer,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t (id UInt64) ENGINE = MergeTree ORDER BY id SETTINGS {settings}",
        "INSERT INTO d.t SELECT cityHash64(number) FROM numbers(100000)",
    )
    return writer


def test_server_that_has_missed_another_writers_inserts_writes_only_after_its_restart(
    fleet, unanswered_agent_arguments
):
    [first] = fleet.start_servers(
        {"first": []}, has_agent=False, arguments=unanswered_agent_arguments
    )
    [second] = fleet.start_servers({"second": ["first"]})
    run_statements(first, "CREATE DATABASE d", "CREATE TABLE d.t (id UInt64) ORDER BY id")
    first.run_query("INSERT INTO d.t VALUES (1)")
    fleet.cluster.run_cli("promote", "--from", "first", "--server", second.member.url)
    second.restart()
    run_statements(
        second, "ALTER TABLE d.t ADD COLUMN value UInt8", "INSERT INTO d.t VALUES (2, 2)"
    )
    fleet.cluster.run_cli("promote", "--from", "second", "--server", first.member.url)
    # Another program's read of this file is no load of the table.
    [version_file] = first.mount_directory.glob(".clickhouse/store/*/*/format_version.txt")
    assert version_file.read_text() == "1"
    for statement, expected_error in [
        ("INSERT INTO d.t VALUES (3)", "Read-only file system"),
        # Before it writes, ClickHouse reads the mask of the promoted definition.
        ("ALTER TABLE d.t MODIFY COMMENT ''", "has different UUID"),
        ("DROP TABLE d.t", "Read-only file system"),
    ]:
        with pytest.raises(ClickHouseError, match=expected_error):
            first.run_query(statement)
    wait_until(
        lambda: "clickhouse_reload_needed" in list_problem_kinds(first.member),
        "the status asks for a restart",
    )
    first.restart()
    first.run_query("INSERT INTO d.t VALUES (4, 4)")
    assert first.run_query("SELECT * FROM d.t ORDER BY id") == [[1, 0], [2, 2], [4, 4]]


def test_database_that_looks_empty_keeps_its_promoted_tables(fleet, unanswered_agent_arguments):
    old = start_writer(fleet)
    [new] = fleet.start_servers({"new": []}, has_agent=False, arguments=unanswered_agent_arguments)
    new.run_query("CREATE DATABASE d")
    new.member.client.promote(old.name)
    with pytest.raises(ClickHouseError, match="filesystem error"):
        new.run_query("DROP DATABASE d")
    assert "restart ClickHouse" in new.member.read_log()
    new.restart()
    assert new.fetch_value("SELECT count() FROM d.t") == 100000

    run_statements(new, "DETACH TABLE d.t", "DROP DATABASE d")
    assert "d.t" not in [table.name for table in new.member.client.list_tables()]


def test_status_reports_a_clickhouse_that_does_not_apply_changes(fleet):
    writer = start_writer(fleet)
    [reader] = fleet.start_servers({"reader": ["writer"]})

    def get_status():
        return fleet.cluster.run_cli("status", "--server", writer.member.url, check=False).stdout

    reader.pause()
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: "on reader, ClickHouse is" in get_status(), "a warning", interval=0.5)
    reader.resume()
    wait_until(lambda: "the pool is healthy" in get_status(), "no warning", interval=0.5)


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
def test_no_write_succeeds_without_the_mount(fleet, stop_method):
    writer = start_writer(fleet, arguments=["--mount-resume-timeout", "1s"])
    expected = summarize_table(writer, "d.t")
    getattr(writer.member, stop_method)()
    for statement in [
        "INSERT INTO d.t VALUES (1)",
        "CREATE TABLE d.u (id UInt8) ENGINE = MergeTree ORDER BY id",
        "CREATE DATABASE e",
        "TRUNCATE TABLE d.t",
    ]:
        with pytest.raises(ClickHouseError):
            writer.run_query(statement)
    assert writer.wait_for_exit() == -signal.SIGKILL
    with pytest.raises(RuntimeError, match=r"^exit status 1\n"):
        writer.restart()
    writer.restart_with_member()
    assert summarize_table(writer, "d.t") == expected


@pytest.mark.fleet
@pytest.mark.parametrize(
    ("settings", "statement"),
    [
        ("fsync_part_directory = 0", "INSERT INTO d.t VALUES (1)"),
        ("fsync_part_directory = 0", "TRUNCATE TABLE d.t"),
        ("fsync_after_insert = 1", "INSERT INTO d.t VALUES (1)"),
        (
            "fsync_after_insert = 0",
            "ALTER TABLE d.t ADD COLUMN c UInt8 SETTINGS fsync_metadata = 0",
        ),
        (
            "always_use_copy_instead_of_hardlinks = 1, min_bytes_for_wide_part = 0",
            "DELETE FROM d.t WHERE id % 2 = 0",
        ),
    ],
)
def test_statement_is_durable_at_its_reply_whatever_the_settings(fleet, settings, statement):
    writer = start_writer(fleet, settings)
    initial_summary = summarize_table(writer, "d.t")
    # A statement that does not wait for its commit ends while the store still refuses it.
    fleet.cluster.emulator.add_fault("throttle", operations=["put"], duration_seconds=2)
    writer.run_query(statement)
    expected = summarize_table(writer, "d.t")
    writer.restart_with_member()
    assert summarize_table(writer, "d.t") == expected != initial_summary


def test_insert_never_replaces_a_part_of_another_interface(fleet):
    writer = start_writer(fleet)
    client = writer.member.client
    client.insert_part("d.t", "all_2_2_0", {"file": b"content"})
    wait_until((writer.mount_directory / "d.t").exists, "the mount shows the part")
    with pytest.raises(ClickHouseError, match="Operation not permitted"):
        writer.run_query("INSERT INTO d.t VALUES (1)")
    assert client.read_file("d.t", "all_2_2_0", "file") == b"content"
    client.drop_part("d.t", "all_2_2_0")
    wait_for_rows(writer, "INSERT INTO d.t VALUES (1)", [])


def test_mutation_beside_empty_part_is_durable_at_its_reply(start_fleet):
    writer = start_writer(start_fleet(latency="s3"), "old_parts_lifetime = 480")
    run_statements(
        writer,
        "TRUNCATE TABLE d.t",
        "INSERT INTO d.t VALUES (1), (2)",
        "DELETE FROM d.t WHERE id = 1",
    )
    writer.member.kill()
    writer.member.restart()
    part_names = [part.name for part in writer.member.client.list_parts("d.t")]
    assert "all_2_2_0_3" in part_names


def test_dropped_table_frees_its_blobs_although_a_reader_has_loaded_it(fleet):
    writer = start_writer(fleet, "old_parts_lifetime = 480")
    [reader] = fleet.start_servers({"reader": ["writer"]})
    writer.run_query("OPTIMIZE TABLE d.t FINAL")
    wait_for_result(lambda: summarize_table(reader, "d.t"), summarize_table(writer, "d.t"))
    assert get_blob_bytes(fleet.cluster) > 800_000
    writer.run_query("DROP TABLE d.t SYNC")
    wait_until(lambda: get_blob_bytes(fleet.cluster) < 10_000, "the table's blobs are freed")
