"""Promotions and demotions under running ClickHouse servers."""

import contextlib
import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from blobpool import ConflictError
from clickhouse_checks import (
    run_statements,
    summarize_server,
    wait_for_result,
    wait_for_rows,
    wait_for_summary,
)
from clickhouse_tables import MERGE_TREE, create_tables, list_ids, repeat_in_background
from harness import wait_until
from harness.clickhouse import ClickHouseError

COUNT_SWAP_TABLES = "SELECT count() FROM system.tables WHERE startsWith(name, '.swap_')"


def test_no_query_fails_and_no_insert_skips_a_view_during_handovers(fleet):
    servers = old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "fixed_1", "fixed_2", "source", "target", "chained", "from_null")
    run_statements(
        old,
        *[f"INSERT INTO d.fixed_{index} SELECT * FROM numbers(200)" for index in (1, 2)],
        "CREATE TABLE d.merged (id UInt64) ENGINE = Merge('d', '_[0-9]')",
        "CREATE VIEW d.plain AS SELECT * FROM d.merged",
        "CREATE TABLE d.input (id UInt64) ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.to_target TO d.target AS SELECT id FROM d.source",
        "CREATE MATERIALIZED VIEW d.to_chained TO d.chained AS SELECT id FROM d.target",
        "CREATE MATERIALIZED VIEW d.to_from_null TO d.from_null AS SELECT id FROM d.input",
        f"CREATE MATERIALIZED VIEW d.with_inner {MERGE_TREE} AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (0)",
    )
    wait_for_summary(new, summarize_server(old))
    row_ids = itertools.count(1)
    acknowledged_ids = {"source": set(), "input": set()}

    def insert_row(server, table):
        row_id = next(row_ids)
        server.run_query(f"INSERT INTO d.{table} VALUES ({row_id})")
        acknowledged_ids[table].add(row_id)

    def try_inserts(table):
        for server in servers:
            with contextlib.suppress(ClickHouseError):
                insert_row(server, table)

    def check_reads():
        for server in servers:
            assert server.fetch_value("SELECT count() FROM d.plain") == 400
            for table in ("source", "to_target", "with_inner"):
                assert server.fetch_value(f"SELECT count() FROM d.{table} WHERE id = 0") == 1

    with repeat_in_background(
        check_reads, lambda: try_inserts("source"), lambda: try_inserts("input")
    ):
        for previous, writer in [(old, new), (new, old)] * 2:
            assert not writer.member.client.promote(previous.name).needs_clickhouse_start
            for table in acknowledged_ids:
                insert_row(writer, table)

    for table in ("source", "target", "chained", "with_inner", "from_null"):
        stored_ids = list_ids(old, table)
        assert len(stored_ids) == len(set(stored_ids))
        assert acknowledged_ids["input" if table == "from_null" else "source"] <= set(stored_ids)
    expected = summarize_server(old)
    wait_for_summary(new, expected)
    for server in servers:
        wait_for_rows(server, COUNT_SWAP_TABLES, [[0]])
        assert "clickhouse_exchange_failed" not in server.member.read_log()
        server.restart()
        wait_for_summary(server, expected)


@pytest.mark.parametrize("follow_rules", [["old"], []])
def test_promoted_tables_accept_every_statement_without_a_restart(fleet, follow_rules):
    old, new = fleet.start_servers({"old": [], "new": follow_rules})
    create_tables(old, "t", "detached", "refreshed")
    run_statements(
        old,
        f"CREATE MATERIALIZED VIEW d.copy {MERGE_TREE} AS SELECT id FROM d.t",
        "CREATE MATERIALIZED VIEW d.refresher REFRESH EVERY 1 YEAR TO d.refreshed"
        " AS SELECT id FROM d.t",
        "SYSTEM WAIT VIEW d.refresher",
        "CREATE DICTIONARY d.ids (id UInt64) PRIMARY KEY id SOURCE(NULL()) LAYOUT(FLAT)"
        " LIFETIME(0)",
        "CREATE TABLE d.log (id UInt64) ENGINE = Log SETTINGS disk = 'blobpool'",
        f"ALTER TABLE d.t MODIFY COMMENT '{'x' * 5000}'",
        *[f"INSERT INTO d.{table} VALUES (1)" for table in ("t", "detached", "log")],
        "DETACH TABLE d.detached PERMANENTLY",
    )
    assert len(new.member.client.promote("old").tables) == 8
    for previous, writer in [(new, old), (old, new)]:
        # As after a crash, an interrupted refresh leaves its temporary table.
        previous.run_query("SYSTEM WAIT VIEW d.refresher")
        writer.member.client.promote(previous.name, table="d.*")
    run_statements(
        new,
        "ATTACH TABLE d.detached",
        *[f"INSERT INTO d.{table} VALUES (2)" for table in ("t", "detached", "log")],
        "SYSTEM REFRESH VIEW d.refresher",
        "SYSTEM WAIT VIEW d.refresher",
    )
    for table in ("t", "detached", "log", "copy", "refreshed"):
        assert list_ids(new, table) == [1, 2]
    run_statements(
        new,
        "ALTER TABLE d.t ADD COLUMN value UInt8",
        "DROP DICTIONARY d.ids",
        *[f"DROP TABLE d.{table} SYNC" for table in ("copy", "log", "refresher")],
    )
    pool_tables = {table.name for table in new.member.client.list_tables()}
    assert pool_tables - {".mount.old", ".mount.new"} == {"d.t", "d.detached", "d.refreshed"}
    expected = summarize_server(new)
    wait_for_summary(old, expected)
    new.restart_with_member(empty_disk=True)
    assert summarize_server(new) == expected


def test_query_on_the_old_writer_keeps_the_parts_that_the_new_one_drops(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    run_statements(
        old,
        "CREATE DATABASE d",
        f"CREATE TABLE d.t {MERGE_TREE} PARTITION BY id",
        "INSERT INTO d.t SELECT * FROM numbers(20)",
    )
    query = "SELECT sum(id + sleepEachRow(0.4)) FROM d.t SETTINGS max_threads = 1"
    with ThreadPoolExecutor() as executor:
        total = executor.submit(old.fetch_value, query)
        wait_for_rows(old, "SELECT count() FROM system.processes WHERE read_rows > 1", [[1]])
        new.member.client.promote("old")
        new.run_query("TRUNCATE TABLE d.t")
        wait_for_rows(old, "SELECT count() FROM d.t", [[0]])
        old.member.client.promote("new")
        assert total.result() == sum(range(20))
    old.run_query("INSERT INTO d.t VALUES (1)")
    assert list_ids(old, "t") == [1]


def test_demotion_fails_a_statement_that_waits_for_its_mutation(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "t")
    run_statements(old, "INSERT INTO d.t VALUES (1), (2)", "SYSTEM STOP MERGES d.t")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(
            old.run_query,
            "/* comment */ ALTER TABLE d.t DELETE WHERE id = 1 SETTINGS mutations_sync = 1",
        )
        wait_for_rows(old, "SELECT count() FROM system.mutations WHERE NOT is_done", [[1]])
        new.member.client.promote("old")
        with pytest.raises(ClickHouseError, match="QUERY_WAS_CANCELLED"):
            result.result()
    wait_for_rows(new, "SELECT id FROM d.t", [[2]])


def test_table_moves_with_its_views_and_their_targets(fleet):
    old, new, reader = fleet.start_servers({"old": [], "new": ["old"], "reader": ["old"]})
    create_tables(old, "orders", "totals", "other")
    old.run_query("CREATE MATERIALIZED VIEW d.`view[1]` TO d.totals AS SELECT id FROM d.orders")
    command = ["promote", "--from", "old", "--table", "d.ord*", "--server", new.member.url]

    assert fleet.cluster.run_cli(*command, "--dry-run").stdout == (
        "new would write 3 tables in place of old\n  d.orders\n  d.totals\n  d.view[1]\n"
    )
    old.run_query("INSERT INTO d.orders VALUES (1)")
    promotion = json.loads(fleet.cluster.run_cli(*command, "--json").stdout)
    assert promotion["tables"] == ["d.orders", "d.totals", "d.view[1]"]
    new.run_query("INSERT INTO d.orders VALUES (2)")
    old.run_query("INSERT INTO d.other VALUES (3)")
    wait_for_result(lambda: list_ids(reader, "totals"), [1, 2])

    wait_for_result(lambda: list_ids(new, "other"), [3])
    with pytest.raises(ClickHouseError, match="not permitted"):
        new.run_query("CREATE MATERIALIZED VIEW d.idle TO d.totals AS SELECT id FROM d.other")
    assert "member=old writes its source table=d.other" in new.member.read_log()


def test_alias_moves_with_its_target(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "source", "target")
    run_statements(
        old,
        "CREATE TABLE d.alias ENGINE = Alias(d.target)"
        " SETTINGS allow_experimental_alias_table_engine = 1",
        "CREATE MATERIALIZED VIEW d.copy TO d.alias AS SELECT id FROM d.source",
    )
    new.member.client.promote("old", table="d.source")
    new.run_query("INSERT INTO d.source VALUES (1)")
    assert list_ids(new, "target") == [1]


def test_followers_keep_a_table_that_is_renamed_outside_the_pattern(fleet):
    old, new, reader = fleet.start_servers({"old": [], "new": [], "reader": ["old"]})
    create_tables(old, "orders", "other")
    assert not new.member.client.promote("old", table="d.ord*").needs_clickhouse_start
    with pytest.raises(ClickHouseError, match="Read-only file system"):
        new.run_query("RENAME TABLE d.orders TO d.other")
    renames = {"d.archive": "TABLE d.orders TO d.archive", "e.archive": "DATABASE d TO e"}
    for row_count, (table, rename) in enumerate(renames.items(), start=1):
        run_statements(new, f"RENAME {rename}", f"INSERT INTO {table} VALUES (1)")
        for server in (old, reader):
            wait_for_rows(server, f"SELECT count() FROM {table}", [[row_count]])
    old.run_query("INSERT INTO d.other VALUES (1)")


def test_failback_returns_only_the_tables_that_were_taken(fleet):
    old, new, reader = fleet.start_servers({"old": [], "new": [], "reader": ["old", "new"]})
    create_tables(old, "taken", "dropped")
    old.run_query("DROP TABLE d.dropped SYNC")
    create_tables(new, "before")
    assert new.member.client.promote("old").tables == ["d.taken"]
    create_tables(new, "after")
    command = ["promote", "--from", "new", "--failback", "--server", old.member.url]
    for _ in range(2):
        summary, *lines = fleet.cluster.run_cli(*command).stdout.splitlines()
        assert summary == "old now writes 1 table in place of new"
        assert [line.split(" stays with new")[0] for line in lines] == ["d.after", "d.before"]

    create_tables(old, "later_on_old")
    create_tables(new, "later_on_new")
    tables_by_writer = {old: ["taken", "later_on_old"], new: ["before", "after", "later_on_new"]}
    for writer, tables in tables_by_writer.items():
        for table in tables:
            writer.run_query(f"INSERT INTO d.{table} VALUES (1)")
            wait_for_rows(reader, f"SELECT id FROM d.{table}", [[1]])
    assert not new.member.client.get_table_access("d.taken").is_writable
    assert new.member.client.promote("old", dry_run=True).tables == ["d.later_on_old", "d.taken"]


def test_inner_table_stays_with_its_local_view(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "pooled")
    run_statements(
        old,
        f"CREATE TABLE d.local {MERGE_TREE} SETTINGS storage_policy = 'default'",
        f"CREATE MATERIALIZED VIEW d.copy {MERGE_TREE} AS SELECT id FROM d.local",
    )
    assert new.member.client.promote("old").tables == ["d.pooled"]
    old.run_query("INSERT INTO d.local VALUES (1)")
    wait_for_rows(new, "SELECT id FROM d.copy", [[1]])


def test_local_tables_stay_with_their_server(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "pooled")
    run_statements(
        old,
        f"CREATE TABLE d.local {MERGE_TREE} SETTINGS storage_policy = 'default'",
        "CREATE DATABASE scratch ENGINE = Atomic SETTINGS disk = 'blobpool_local'",
        "CREATE MATERIALIZED VIEW d.to_local TO d.local AS SELECT id FROM d.pooled",
    )
    with pytest.raises(ConflictError, match=r"d\.pooled cannot move without .*d\.to_local"):
        new.member.client.promote("old", table="d.*")
    preview = new.member.client.promote("old", dry_run=True)
    assert preview.tables == []
    assert "d.to_local" in preview.local_tables["d.pooled"]
    with pytest.raises(ConflictError, match=r"d\.local stays with member=old"):
        new.member.client.promote("old", table="d.local")
    run_statements(
        old,
        "INSERT INTO d.pooled VALUES (1)",
        "DROP TABLE d.to_local",
        "CREATE MATERIALIZED VIEW d.from_local TO d.pooled AS SELECT id FROM d.local",
    )

    promotion = new.member.client.promote("old")
    assert promotion.tables == ["d.pooled"]
    assert set(promotion.local_tables) == {"d.local", "d.from_local", "scratch.*"}
    run_statements(old, "DROP TABLE d.from_local", "INSERT INTO d.local VALUES (2)")
    old.run_query("RENAME TABLE d.local TO d.renamed")
    old.restart_with_member()
    assert list_ids(old, "renamed") == [1, 2]
    new.restart()
    assert new.run_query("SHOW TABLES FROM d") == [["pooled"]]


def test_tiered_table_stays_whole_with_its_server(fleet, tmp_path):
    old = fleet.create_server("old")
    old.write_configuration(
        "tiered",
        f"""<clickhouse><storage_configuration>
          <disks><hot><path>{tmp_path}/hot/</path></hot></disks>
          <policies><tiered><volumes>
            <hot><disk>hot</disk></hot><main><disk>blobpool</disk></main>
          </volumes></tiered></policies>
        </storage_configuration></clickhouse>""",
    )
    old.restart_with_member()
    [new] = fleet.start_servers({"new": ["old"]})
    create_tables(old, "t")
    run_statements(
        old,
        "INSERT INTO d.t VALUES (1)",
        "ALTER TABLE d.t MODIFY SETTING storage_policy = 'tiered'",
        "INSERT INTO d.t VALUES (2)",
    )
    promotion = new.member.client.promote("old")
    assert (promotion.tables, list(promotion.local_tables)) == ([], ["d.t"])
    new.restart()
    old.restart_with_member()
    old.run_query("INSERT INTO d.t VALUES (3)")
    assert list_ids(old, "t") == [1, 2, 3]


def test_snapshots_report_local_tables_and_never_restore_them(fleet):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server, "pooled")
    server.run_query(f"CREATE TABLE d.local {MERGE_TREE} SETTINGS storage_policy = 'default'")
    output = fleet.cluster.run_cli("snapshot", "create", "s", "--server", server.member.url).stdout
    assert "skipped d.local, which is not in the pool" in output
    run_statements(
        server,
        "INSERT INTO d.pooled VALUES (1)",
        "ALTER TABLE d.local ADD COLUMN value UInt8",
        "INSERT INTO d.local VALUES (1, 2)",
    )
    client = server.member.client
    for to_table in (None, "d.copy"):
        with pytest.raises(ConflictError, match="belongs to one server"):
            client.restore_snapshot("s", table="d.local", to_table=to_table)
    assert set(client.restore_snapshot("s").local_tables) == {"d.local"}
    assert list_ids(server, "pooled") == []
    assert server.run_query("SELECT * FROM d.local") == [[1, 2]]


def test_status_reports_a_promoted_table_that_clickhouse_cannot_load(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "t")
    new.kill()
    client = new.member.client
    wait_until(lambda: not client.get_clickhouse_status().is_connected, "the agent disconnects")
    assert client.promote("old").needs_clickhouse_start

    def has_problem():
        problems = client.request_json("GET", "/v1/status")["problems"]
        return "clickhouse_promotion_pending" in [problem["kind"] for problem in problems]

    wait_for_result(has_problem, True)
    new.restart()
    new.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_result(has_problem, False)


def test_merge_table_is_complete_during_restores(fleet):
    [server] = fleet.start_servers({"writer": []})
    create_tables(server, "t")
    run_statements(
        server,
        "CREATE TABLE d.merged (id UInt64) ENGINE = Merge('d', '^t$')",
        f"CREATE MATERIALIZED VIEW d.copy {MERGE_TREE} AS SELECT id FROM d.t",
        "INSERT INTO d.t VALUES (1)",
    )
    server.member.client.create_snapshot("s")

    def check_reads():
        assert list_ids(server, "merged") in ([1], [1, 2])
        assert list_ids(server, "copy")[0] == 1

    with repeat_in_background(check_reads):
        for table in (None, "d.t", "d.t"):
            server.run_query("INSERT INTO d.t VALUES (2)")
            server.member.client.restore_snapshot("s", table=table)
            assert list_ids(server, "merged") == [1]
    assert list_ids(server, "copy") == [1, 2, 2]

    server.run_query("RENAME TABLE d.copy TO d.renamed")
    with pytest.raises(ConflictError, match="rename it back"):
        server.member.client.restore_snapshot("s")
