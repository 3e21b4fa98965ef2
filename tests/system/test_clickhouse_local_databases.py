"""A local database has its definitions in the mount, and belongs to one server."""

import json

import pytest

from blobpool import ConflictError
from clickhouse_checks import find_error, run_statements, wait_for_result, wait_for_rows
from clickhouse_outages import interrupt_commit
from clickhouse_tables import MERGE_TREE, create_tables
from harness import wait_until
from harness.clickhouse import ClickHouseError
from harness.process import ROOT_DIRECTORY
from pool_checks import restore_fixture
from raw_api import list_problem_kinds
from scenario_fixture import read_ids, restore_local_disk

pytestmark = pytest.mark.fleet

CREATE_LOCAL_DATABASE = "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'"
FIXTURE_NAME = "v2_local_database"


@pytest.fixture
def servers(fleet):
    """The writer of d.source and its follower. Each has the database `local`."""
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "source")
    wait_for_rows(reader, "SELECT id FROM d.source", [])
    for server in (writer, reader):
        server.run_query(CREATE_LOCAL_DATABASE)
    return writer, reader


def list_part_directories(server):
    return list(server.mount_directory.glob(".clickhouse/store/*/*/all_*"))


@pytest.mark.parametrize("database", ["local", "system"])
def test_view_on_a_followed_table_is_refused_without_effect(servers, database):
    _, reader = servers
    statement = f"CREATE MATERIALIZED VIEW {database}.view ENGINE = Memory AS SELECT id FROM"
    assert "not permitted" in (find_error(reader, f"{statement} d.source") or "")
    assert f"view={database}.view would never run" in reader.member.read_log()
    remains = (
        f"SELECT name FROM system.tables WHERE database = '{database}'"
        " AND (name = 'view' OR startsWith(name, '.inner'))"
    )
    wait_for_rows(reader, remains, [])

    run_statements(reader, f"CREATE TABLE local.t {MERGE_TREE}", f"{statement} local.t")
    change = f"ALTER TABLE {database}.view MODIFY QUERY SELECT id FROM d.source"
    assert "not permitted" in (find_error(reader, change) or "")
    reader.run_query("INSERT INTO local.t VALUES (1)")
    assert reader.run_query(f"SELECT id FROM {database}.view") == [[1]]


@pytest.mark.parametrize("database", ["local", "system"])
@pytest.mark.parametrize("stopped_processes", ["none", "clickhouse", "both"])
def test_source_of_a_local_view_stays_with_its_writer(servers, database, stopped_processes):
    writer, reader = servers
    create_tables(writer, "other")
    view = f"{database}.view"
    writer.run_query(f"CREATE MATERIALIZED VIEW {view} ENGINE = Memory AS SELECT id FROM d.source")
    if stopped_processes == "clickhouse":
        writer.kill()
    elif stopped_processes == "both":
        writer.stop_with_member()

    with pytest.raises(ConflictError, match=f"materialized view={view}"):
        reader.member.client.promote("writer", table="d.source")
    promotion = reader.member.client.promote("writer")

    assert promotion.tables == ["d.other"]
    assert view in promotion.local_tables["d.source"]
    assert find_error(reader, "INSERT INTO d.source VALUES (1)")
    writer.restart_with_member()
    writer.run_query("INSERT INTO d.source VALUES (2)")
    assert writer.run_query(f"SELECT id FROM {view}") == [[2]]


def test_window_view_is_refused_without_effect(servers):
    writer, _ = servers
    with pytest.raises(ClickHouseError, match="not permitted"):
        writer.run_query(
            "CREATE WINDOW VIEW local.view ENGINE = Memory AS SELECT count(id) AS row_count"
            " FROM d.source GROUP BY tumble(now(), INTERVAL 1 SECOND)",
            settings={"allow_experimental_window_view": 1, "enable_analyzer": 0},
        )
    assert writer.run_query("SHOW TABLES FROM local") == []


def test_restore_of_a_snapshot_leaves_a_local_database_unchanged(servers):
    writer, _ = servers
    writer.run_query(f"CREATE TABLE local.old {MERGE_TREE} AS SELECT 1")
    writer.member.client.create_snapshot("nightly")
    run_statements(
        writer, "RENAME TABLE local.old TO local.new", "INSERT INTO local.new VALUES (2)"
    )
    writer.member.client.restore_snapshot("nightly")
    writer.restart_with_member()
    assert writer.run_query("SHOW TABLES FROM local") == [["new"]]
    assert read_ids(writer, "local.new") == [1, 2]


@pytest.mark.parametrize(
    ("statement", "expected_tables"),
    [
        ("CREATE TABLE local.c (id UInt64) ENGINE = Null", {"a": [1], "b": [2], "c": []}),
        ("RENAME TABLE local.a TO local.c, local.b TO local.a", {"a": [2], "c": [1]}),
        ("EXCHANGE TABLES local.a AND local.b", {"a": [2], "b": [1]}),
    ],
    ids=["create", "rename", "exchange"],
)
def test_statement_whose_commit_an_outage_interrupts_fails_and_takes_effect_once(
    fleet, statement, expected_tables
):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        CREATE_LOCAL_DATABASE,
        f"CREATE TABLE local.a {MERGE_TREE} AS SELECT 1",
        f"CREATE TABLE local.b {MERGE_TREE} AS SELECT 2",
    )

    def read_tables():
        names = writer.run_query("SHOW TABLES FROM local")
        return {name: read_ids(writer, f"local.{name}") for [name] in names}

    with interrupt_commit(fleet, writer, statement) as reply:
        assert reply.exception(60)
    wait_for_result(read_tables, expected_tables)
    writer.restart_with_member()
    assert read_tables() == expected_tables


def test_definitions_survive_the_loss_of_the_local_disk(servers):
    writer, reader = servers
    run_statements(
        writer,
        f"CREATE TABLE local.a {MERGE_TREE} AS SELECT 1",
        f"CREATE TABLE local.b {MERGE_TREE} AS SELECT 2",
        "CREATE TABLE local.log (id UInt64) ENGINE = TinyLog",
        "CREATE TABLE local.detached (id UInt64) ENGINE = Null",
        "DETACH TABLE local.detached PERMANENTLY",
        "EXCHANGE TABLES local.a AND local.b",
        "RENAME TABLE local.b TO local.c",
        f"CREATE OR REPLACE TABLE local.c {MERGE_TREE} AS SELECT 3",
        "ALTER TABLE local.a ADD COLUMN value UInt8 DEFAULT 7",
        "RENAME DATABASE local TO renamed",
    )
    writer.restart_with_member(empty_disk=True)

    assert writer.run_query("SHOW TABLES FROM renamed") == [["a"], ["c"], ["log"]]
    assert writer.run_query("SELECT * FROM renamed.a, renamed.c") == [[2, 7, 3]]
    assert reader.run_query("SHOW TABLES FROM local") == []
    writer.run_query("ATTACH TABLE renamed.detached")


def test_drop_of_the_database_removes_its_parts_after_the_loss_of_the_local_disk(servers):
    writer, _ = servers
    writer.run_query(f"CREATE TABLE local.t {MERGE_TREE} AS SELECT 1")
    writer.restart_with_member(empty_disk=True)
    assert list_part_directories(writer) != []
    writer.run_query("DROP DATABASE local SYNC")
    assert list_part_directories(writer) == []


def test_member_without_an_agent_refuses_to_change_clickhouses_disk(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    writer.stop_with_member()
    member = fleet.cluster.start_member("writer", mount=True)
    [definition] = member.mount.glob(".clickhouse/store/*/*/t.sql")
    for change in (
        definition.unlink,
        lambda: definition.rename(definition.with_name("u.sql")),
        definition.with_name("u.sql.tmp").touch,
    ):
        with pytest.raises(OSError, match="Read-only file system"):
            change()
    assert "start the member with --clickhouse-url" in member.read_log()
    assert list(definition.parent.iterdir()) == [definition]


def upgrade_databases(fleet, server):
    """Returns the command's JSON document."""
    result = fleet.cluster.run_cli(
        *("clickhouse-upgrade", "--json", "--mount", str(server.mount_directory)),
        *("--clickhouse-path", str(server.directory / "state")),
        check=False,
    )
    return json.loads(result.stdout)


def test_databases_of_the_previous_release_open_and_are_upgraded(start_fleet):
    fleet = start_fleet(initialize=False)
    expected = restore_fixture(fleet.cluster, FIXTURE_NAME)
    servers = [
        fleet.create_server(name, follow=expected["follow_rules"][name])
        for name in ("writer", "reader")
    ]
    writer, reader = servers
    for server in servers:
        restore_local_disk(server, ROOT_DIRECTORY / "tests/fixtures" / FIXTURE_NAME)
        server.restart_with_member()
    wait_until(
        lambda: "clickhouse_view_skipped" in list_problem_kinds(reader.member),
        "the reader reports its view",
    )
    with pytest.raises(ConflictError, match="clickhouse-upgrade"):
        reader.member.client.promote("writer")
    assert "stop it first" in str(upgrade_databases(fleet, writer))

    for server in servers:
        server.kill()
    result = upgrade_databases(fleet, writer)
    assert result["upgraded_databases"] == ["local"]
    assert list(result["errors"]) == ["volatile"]
    assert "drop that view" in upgrade_databases(fleet, reader)["errors"]["local"]

    for server in servers:
        server.restart_with_member()
        for table, row_ids in expected["ids"][server.name].items():
            wait_for_rows(server, f"SELECT arraySort(groupArray(id)) FROM {table}", [[row_ids]])
        server.run_query("DROP DATABASE volatile")
    reader.run_query("DROP VIEW local.view SYNC")
    reader.kill()
    assert upgrade_databases(fleet, reader) == {"upgraded_databases": ["local"], "errors": {}}
    assert upgrade_databases(fleet, reader) == {"upgraded_databases": [], "errors": {}}
    reader.restart_with_member(empty_disk=True)
    assert read_ids(reader, "local.plain") == [5]

    writer.run_query("INSERT INTO d.source VALUES (3)")
    assert read_ids(writer, "local.view") == [2, 3]
    writer.run_query("DROP VIEW local.view")
    assert reader.member.client.promote("writer").tables == ["d.source"]
