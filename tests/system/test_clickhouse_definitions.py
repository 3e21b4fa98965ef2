"""Every database and table is in the pool, or local, or refused with a reason."""

import errno
import os
import signal
from xml.etree import ElementTree

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from harness.clickhouse import ClickHouseError
from mount_support import expect_errno, write_files

STORAGE_CONFIGURATION = """<clickhouse><storage_configuration>
  <disks>
    <encrypted_pool><type>encrypted</type><disk>blobpool</disk><path>encrypted/</path>
      <key>0123456789abcdef</key></encrypted_pool>
    <encrypted_local><type>encrypted</type><disk>disk</disk><path>encrypted/</path>
      <key>0123456789abcdef</key></encrypted_local>
  </disks>
  <policies><tiered><volumes>
    <default><disk>default</disk></default><main><disk>blobpool</disk></main>
  </volumes></tiered></policies>
</storage_configuration></clickhouse>"""
MERGE_TREE = "ENGINE = MergeTree ORDER BY id"
OPTIONAL_FEATURES = {
    "allow_deprecated_syntax_for_merge_tree": 1,
    "allow_deprecated_database_ordinary": 1,
    "allow_experimental_unique_key": 1,
    "allow_experimental_time_series_table": 1,
}


def start_writer(fleet):
    # At this level the log has no rate limit.
    writer = fleet.create_server("writer", arguments=["--log-level", "debug"])
    disks = f"<disks><disk><path>{writer.directory}/disk/</path></disk>"
    writer.write_configuration("storage", STORAGE_CONFIGURATION.replace("<disks>", disks))
    writer.restart_with_member()
    writer.run_query("CREATE DATABASE d")
    return writer


def assert_refused(server, statement, reason, error="Operation not permitted"):
    log_size = len(server.member.read_log())
    with pytest.raises(ClickHouseError, match=error):
        server.run_query(statement, settings=OPTIONAL_FEATURES)
    assert reason in server.member.read_log()[log_size:]


def test_unsupported_definitions_are_refused_and_leave_nothing(fleet):
    writer = start_writer(fleet)
    for storage, reason in {
        f"{MERGE_TREE} SETTINGS storage_policy = 'tiered'": "'tiered', which uses the pool's disk",
        f"{MERGE_TREE} SETTINGS disk = 'encrypted_pool'": "which uses the pool's disk",
        "ENGINE = Log SETTINGS disk = 'encrypted_pool'": "which uses the pool's disk",
        f"{MERGE_TREE} SETTINGS min_rows_for_full_part_storage = 9": "setting=min_rows_for_full",
        f"{MERGE_TREE} UNIQUE KEY id": "clause=UNIQUE",
        "ENGINE = MergeTree(day, id, 8192)": "deprecated MergeTree syntax",
        **{
            f"ENGINE = {engine}": "would have its rows only on the local disk"
            for engine in ("Log", "TinyLog", "StripeLog", "Set", "Join(ANY, LEFT, id)", "File(CSV)")
        },
    }.items():
        for prefix in ("CREATE TABLE d.t", "CREATE OR REPLACE TABLE d.t"):
            assert_refused(writer, f"{prefix} (day Date, id UInt8) {storage}", reason)
    assert_refused(
        writer,
        "ATTACH TABLE d.t UUID '11111111-0000-4000-8000-000000000000' (id UInt8)"
        f" {MERGE_TREE} SETTINGS storage_policy = 'tiered'",
        "table=d.t is refused",
    )
    assert_refused(writer, "CREATE TABLE d.t ENGINE = TimeSeries", "TimeSeries")
    for engine in ("Memory", "Atomic SETTINGS disk = 'default'"):
        assert_refused(writer, f"CREATE DATABASE e ENGINE = {engine}", "disk = 'blobpool_local'")
    assert_refused(writer, "CREATE DATABASE e ENGINE = Ordinary", "use Atomic")
    assert_refused(
        writer, "CREATE DATABASE e ENGINE = Atomic SETTINGS lazy_load_tables = 1", "database=e"
    )
    for _ in range(2):
        assert writer.run_query("SHOW TABLES FROM d") == []
        assert writer.fetch_value("EXISTS DATABASE e") == 0
        writer.restart_with_member()


def test_classifier_knows_every_merge_tree_setting(fleet):
    writer = start_writer(fleet)
    settings = writer.fetch_value(
        "SELECT arrayStringConcat(groupArray(format('{} = ''{}''', name, value)), ', ')"
        " FROM system.merge_tree_settings"
        " WHERE name NOT IN ('disk', 'table_disk') AND name NOT LIKE '%_for_full_part_storage'"
    )
    writer.run_query(f"CREATE TABLE d.t (id UInt8) {MERGE_TREE} SETTINGS {settings}")


def test_table_that_alter_gives_another_storage_policy_becomes_local(fleet):
    writer = start_writer(fleet)
    [reader] = fleet.start_servers({"reader": ["writer"]})
    writer.run_query(f"CREATE TABLE d.t {MERGE_TREE} AS SELECT 1 AS id")
    wait_for_rows(reader, "SELECT * FROM d.t", [[1]])
    writer.run_query("ALTER TABLE d.t MODIFY SETTING storage_policy = 'tiered'")
    assert "table=d.t is now local" in writer.member.read_log()
    run_statements(writer, "INSERT INTO d.t VALUES (2)", "ALTER TABLE d.t ADD COLUMN value UInt8")
    wait_for_rows(reader, "SHOW TABLES FROM d", [])
    writer.restart_with_member()
    assert writer.fetch_value("SELECT sum(id) FROM d.t") == 3


def test_alter_adds_no_unsupported_setting(fleet):
    writer = start_writer(fleet)
    writer.run_query(f"CREATE TABLE d.t (id UInt8) {MERGE_TREE}")
    statement = "ALTER TABLE d.t MODIFY SETTING min_rows_for_full_part_storage = 9"
    assert_refused(writer, statement, "RESET SETTING")
    writer.run_query("ALTER TABLE d.t RESET SETTING min_rows_for_full_part_storage")
    writer.run_query("ALTER TABLE d.t ADD COLUMN value UInt8")


def test_configuration_changes_no_local_table(fleet):
    writer = start_writer(fleet)
    changed_settings = writer.run_query("SELECT name FROM system.merge_tree_settings WHERE changed")
    assert changed_settings == [["storage_policy"]]
    writer.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    tables = {
        "d.encrypted": "disk = 'encrypted_local'",
        "local.tiered": "storage_policy = 'tiered'",
        "local.encrypted": "disk = 'encrypted_pool'",
        "local.plain": "index_granularity = 8192",
    }
    for table, setting in tables.items():
        writer.run_query(f"CREATE TABLE {table} {MERGE_TREE} SETTINGS {setting} AS SELECT 1 AS id")
    writer.restart_with_member()
    for table in tables:
        assert writer.run_query(f"SELECT * FROM {table}") == [[1]]


def test_local_table_on_the_pools_disk_is_writable_only_after_its_load(fleet):
    writer = start_writer(fleet)
    writer.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    writer.run_query(f"CREATE TABLE local.t {MERGE_TREE} AS SELECT 1 AS id")
    directory = writer.fetch_value(
        "SELECT data_paths[1] FROM system.tables WHERE database = 'local'"
    )
    writer.member.restart()
    assert writer.wait_for_exit() == -signal.SIGKILL
    with expect_errno(errno.EROFS):
        os.mkdir(f"{directory}/tmp_insert_all_2_2_0")
    statement = "INSERT INTO local.t VALUES (2)"
    writer.restart()
    writer.run_query(statement)
    assert writer.fetch_value("SELECT sum(id) FROM local.t") == 3


def test_rename_between_a_pooled_and_a_local_database_loses_no_table(fleet):
    writer = start_writer(fleet)
    writer.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    for database in ("d", "local"):
        writer.run_query(f"CREATE TABLE {database}.t {MERGE_TREE} AS SELECT 1 AS id")
    writer.restart_with_member()
    for statement in ("RENAME TABLE d.t TO local.u", "RENAME TABLE local.t TO d.u"):
        with pytest.raises(ClickHouseError):
            writer.run_query(statement)
    writer.restart_with_member()
    assert writer.run_query("SELECT * FROM d.t UNION ALL SELECT * FROM local.t") == [[1], [1]]


@pytest.mark.parametrize("database", ["shop", "default"])
def test_database_that_ended_with_the_mount_accepts_no_table(fleet, database):
    db1, db2 = fleet.start_servers({"db1": [], "db2": ["db1"]})
    run_statements(db1, "CREATE DATABASE shop", f"CREATE TABLE shop.t (id UInt8) {MERGE_TREE}")
    wait_for_rows(db2, "SELECT count() FROM shop.t", [[0]])
    uuid = db2.fetch_value(f"SELECT uuid FROM system.databases WHERE name = '{database}'")
    db2.member.restart()
    assert db2.wait_for_exit() == -signal.SIGKILL
    directory = db2.mount_directory / f".clickhouse/store/{uuid[:3]}/{uuid}"
    write_files(directory, {"stale.sql.tmp": b"ATTACH TABLE"})
    with expect_errno(errno.EROFS):
        (directory / "stale.sql.tmp").rename(directory / "stale.sql")
    statement = f"CREATE TABLE {database}.events {MERGE_TREE} AS SELECT 1 AS id"
    db2.restart()
    wait_for_rows(db2, "SELECT count() FROM shop.t", [[0]])
    db2.run_query(statement)
    db2.restart_with_member(empty_disk=True)
    assert db2.run_query(f"SELECT * FROM {database}.events") == [[1]]


def test_table_of_the_default_database_is_followed_and_promoted(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    old.run_query(f"CREATE TABLE t {MERGE_TREE} AS SELECT 1 AS id")
    wait_for_rows(new, "SELECT * FROM t", [[1]])
    new.member.client.promote("old")
    new.restart()
    new.run_query("INSERT INTO t VALUES (2)")
    wait_for_rows(old, "SELECT sum(id) FROM t", [[3]])


# The embedded build writes no system log, so the test runs clickhouse-server's statements.
@pytest.mark.parametrize("policy", ["default", "blobpool"])
def test_system_log_survives_restarts_and_stays_with_its_server(fleet, policy):
    writer, reader = servers = fleet.start_servers({"writer": [], "reader": ["writer"]})
    for server in servers:
        server.run_query(
            f"CREATE TABLE system.query_log (id String) {MERGE_TREE}"
            f" SETTINGS storage_policy = '{policy}' COMMENT '{'long ' * 10000}'"
        )
        for _ in range(2):
            server.run_query(f"INSERT INTO system.query_log VALUES ('{server.name}')")
            server.restart_with_member()
        server.run_query("RENAME TABLE system.query_log TO system.query_log_0")
    writer.run_query(f"CREATE TABLE t (id UInt8) {MERGE_TREE}")
    reader.member.client.promote("writer")
    for server in servers:
        server.restart_with_member()
        assert server.run_query("SELECT * FROM system.query_log_0") == [[server.name]] * 2
        uuid = server.fetch_value("SELECT uuid FROM system.tables WHERE name = 'query_log_0'")
        server.run_query("DROP TABLE system.query_log_0")
        server.restart_with_member()
        assert server.run_query("SHOW TABLES FROM system LIKE 'query_log%'") == []
        assert not list(server.mount_directory.glob(f".clickhouse/store/*/{uuid}"))


def test_configuration_names_only_the_servers_own_system_logs(fleet):
    [server] = fleet.start_servers({"server": []})
    for name, logs in {
        "a": "<query_log/><future_log><ttl>1</ttl></future_log><text_log/><part_log/><error_log/>"
        "<crash_log><storage_policy>ssd</storage_policy></crash_log>"
        "<trace_log><engine>ENGINE = Null</engine></trace_log>",
        "z": "<query_log><engine>ENGINE = MergeTree</engine></query_log><text_log remove='1'/>"
        "<part_log><settings>disk = 'ssd'</settings></part_log><trace_log replace='1'/>",
    }.items():
        server.write_configuration(name, f"<clickhouse>{logs}</clickhouse>")
    server.write_configuration("blobpool", "<clickhouse><metric_log/></clickhouse>")
    (server.directory / "config.d/b.yaml").write_text("error_log:\n  engine: ENGINE = Null\n")
    command = ("clickhouse-config", "--server", server.member.url, "--clickhouse-config")
    result = fleet.cluster.run_cli(*command, str(server.directory / "config.xml"))
    elements = ElementTree.fromstring(result.stdout)
    assert [log.tag for log in elements if log.tag.endswith("_log")] == ["future_log", "trace_log"]
    assert "will store error_log, query_log in the pool" in result.stderr
    absent_path = str(server.directory / "absent.xml")
    assert "cannot read path" in fleet.cluster.run_cli(*command, absent_path, check=False).stderr


def test_insert_is_committed_before_clickhouse_takes_the_parts_lock(fleet):
    writer = start_writer(fleet)
    writer.run_query(f"CREATE TABLE d.t (id UInt8) {MERGE_TREE}")
    client = writer.member.client
    position = client.request_json("GET", "/v1/changes")["position"]
    writer.run_query("INSERT INTO d.t VALUES (1)")
    changes = client.request_json("GET", f"/v1/changes?after={position}")
    assert "tmp_insert_all_1_1_0" in str(changes)


def test_table_with_the_deprecated_syntax_keeps_its_rows_through_a_kill(fleet):
    writer = start_writer(fleet)
    writer.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'blobpool_local'")
    writer.run_query(
        "CREATE TABLE local.t (day Date, id UInt8) ENGINE = MergeTree(day, id, 8192)",
        settings=OPTIONAL_FEATURES,
    )
    writer.run_query("INSERT INTO local.t VALUES ('2026-01-02', 1)")
    writer.restart_with_member()
    assert writer.run_query("SELECT id FROM local.t") == [[1]]
