"""Format version 2 let two ClickHouse servers write one name. After the upgrade nothing mixes."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import list_ids
from harness import wait_until
from pool_checks import restore_fixture

TABLES = ["both", "same_uuid"]
JOIN_ENGINE = "Join(ANY, LEFT, id)"


@pytest.fixture
def fleet(start_fleet):
    """In each of TABLES, `a` has the IDs 1 and 2, and `b` the IDs 2 and 3."""
    fleet = start_fleet(initialize=False)
    fleet.start_servers(restore_fixture(fleet.cluster, "v2_two_writers")["follow_rules"])
    return fleet


def wait_for_ids(server, table, ids):
    wait_for_rows(server, f"SELECT id FROM d.{table} ORDER BY id", [[row_id] for row_id in ids])


def wait_for_conflicts(reader):
    def reports_conflicts():
        errors = reader.member.client.get_clickhouse_status().table_errors
        return all("several writers" in errors.get(f"d.{table}", "") for table in TABLES)

    wait_until(reports_conflicts, "the reader reports the conflicts")
    for table in TABLES:
        wait_for_rows(reader, f"EXISTS d.{table}", [[0]])


@pytest.mark.parametrize("resolution", ["rename_table", "drop_table", "drop_member"])
def test_reader_hides_a_name_until_one_writer_has_left_it(fleet, resolution):
    first, _, reader = fleet.servers
    assert [table.writers for table in reader.member.client.list_catalog("d.both")] == [["a", "b"]]
    wait_for_conflicts(reader)
    if resolution == "drop_member":
        first.stop_with_member()
        arguments = ("--discard-tables", *fleet.cluster.pool_arguments)
        fleet.cluster.run_cli("member", "drop", "a", *arguments)
    for table in TABLES:
        if resolution == "rename_table":
            first.run_query(f"RENAME TABLE d.{table} TO d.{table}_of_a")
            wait_for_ids(reader, f"{table}_of_a", [1, 2])
        elif resolution == "drop_table":
            first.run_query(f"DROP TABLE d.{table}")
        wait_for_ids(reader, table, [2, 3])


def test_name_with_two_writers_fails_only_the_read_check_of_that_table(fleet):
    reader = fleet.servers[2]
    wait_for_conflicts(reader)
    wait_until(lambda: reader.member.is_ready("read"), "the reader is ready")
    assert not reader.member.is_ready("read=d.both")


@pytest.mark.parametrize("first_id", [4, 5], ids=["equal_parts", "different_parts"])
def test_writers_that_follow_each_other_keep_their_rows_under_one_name(fleet, first_id):
    first, second, _ = fleet.servers
    first.member.client.create_snapshot("s")
    for server, source in [(first, second), (second, first)]:
        fleet.cluster.run_cli("follow", "add", source.name, "--server", server.member.url)
    second.run_query("INSERT INTO d.both VALUES (4)")
    position = second.member.client.insert_part("marker", "p", {"data": b"1"}).position
    first.member.client.list_tables(min_position=position)
    run_statements(
        first,
        f"INSERT INTO d.both VALUES ({first_id})",
        # This commits the final names of the new parts.
        "ALTER TABLE d.both MODIFY COMMENT 'first'",
        "RENAME TABLE d.both TO d.renamed",
    )
    for server in first, second:
        wait_for_ids(server, "renamed", [1, 2, first_id])
        wait_for_ids(server, "both", [2, 3, 4])
    with pytest.raises(ConflictError, match="is written by member=b"):
        first.member.client.restore_snapshot("s", table="d.both")


@pytest.mark.parametrize("is_old_writer_live", [True, False])
def test_promotion_never_mixes_two_tables_of_one_name(fleet, is_old_writer_live):
    old, new, _ = fleet.servers
    if not is_old_writer_live:
        old.stop_with_member()
    with pytest.raises(ConflictError, match=r"each have a ClickHouse table=d\.both"):
        new.member.client.promote("a", table="d.both")
    new.run_query("RENAME TABLE d.both TO d.renamed")
    new.member.client.promote("a", table="d.both")
    new.restart()
    new.run_query("INSERT INTO d.both SELECT * FROM d.renamed")
    assert list_ids(new, "both") == [1, 2, 2, 3]


def test_promotion_succeeds_after_the_old_writer_has_dropped_a_shared_table_name(fleet):
    first, second, reader = fleet.servers
    for table in TABLES:
        first.run_query(f"DROP TABLE d.{table} SYNC")
        wait_for_ids(reader, table, [2, 3])
    assert "d.of_a" in reader.member.client.promote("a").tables
    reader.run_query("INSERT INTO d.of_a VALUES (3)")
    second.run_query("INSERT INTO d.both VALUES (4)")
    wait_for_ids(reader, "both", [2, 3, 4])


def test_conflicted_table_does_not_prevent_a_failover(fleet):
    writer = fleet.servers[0]
    [spare] = fleet.start_servers(
        {"spare": ["b"]}, arguments=["--takeover-timeout=4s", "--failover-for=a"]
    )
    wait_for_ids(spare, "of_a", [1, 2])
    wait_for_conflicts(spare)
    writer.member.wait_for_successor()
    writer.member.kill()
    writer.kill()
    wait_until(lambda: spare.member.is_ready("write=d.of_a"), "the spare is the writer of d.of_a")
    spare.run_query("INSERT INTO d.of_a VALUES (3)")
    assert list_ids(spare, "of_a") == [1, 2, 3]


def replace_shared_table(writer, engine):
    """Both writers keep d.both, so an EXCHANGE recreates a state that format version 2 stored."""
    table = f"d.exchanged_by_{writer.name}"
    run_statements(
        writer,
        f"CREATE TABLE {table} UUID '11111111-1111-4111-8111-22222222222f' (id UInt64)"
        f" ENGINE = {engine} SETTINGS disk = 'blobpool'",
        f"EXCHANGE TABLES {table} AND d.both",
    )


@pytest.mark.parametrize("engine", ["Log", JOIN_ENGINE])
def test_reader_hides_file_tables_with_one_uuid_until_one_is_dropped(fleet, engine):
    first, second, reader = fleet.servers
    for writer in first, second:
        replace_shared_table(writer, engine)
    first.run_query("INSERT INTO d.both VALUES (0)")
    wait_for_ids(reader, "both", [0])
    second.run_query("INSERT INTO d.both VALUES (1)")
    wait_for_conflicts(reader)
    first.run_query("DROP TABLE d.both SYNC")
    wait_for_ids(reader, "both", [1])


def test_reader_does_not_mix_join_tables_with_one_uuid_and_different_file_numbers(fleet):
    *writers, reader = fleet.servers
    for writer in writers:
        replace_shared_table(writer, JOIN_ENGINE)
    assert find_error(writers[1], "INSERT INTO d.both SELECT throwIf(number = 0) FROM numbers(1)")
    writers[0].run_query("INSERT INTO d.both VALUES (0)")
    wait_for_ids(reader, "both", [0])
    writers[1].run_query("INSERT INTO d.both VALUES (1)")
    wait_for_conflicts(reader)
    reader.restart_with_member()
    wait_for_conflicts(reader)
    writers[0].run_query("TRUNCATE TABLE d.both")
    wait_for_ids(reader, "both", [1])
