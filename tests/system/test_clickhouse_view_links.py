"""Promotions, restores and statements on a follower keep views connected to their tables."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import run_statements, summarize_server, wait_for_rows, wait_for_summary
from clickhouse_tables import MERGE_TREE, create_tables, list_ids
from harness.clickhouse import ClickHouseError


def test_restore_never_separates_a_view_from_its_inner_table(fleet):
    [writer] = fleet.start_servers({"writer": []})
    client = writer.member.client
    create_tables(writer, "source")
    run_statements(
        writer,
        f"CREATE MATERIALIZED VIEW d.copy {MERGE_TREE} AS SELECT id FROM d.source",
        "INSERT INTO d.source VALUES (1)",
    )
    client.create_snapshot("s")
    for kind, name, new_name in [("TABLE", "d.copy", "d.renamed"), ("DATABASE", "d", "renamed")]:
        writer.run_query(f"RENAME {kind} {name} TO {new_name}")
        with pytest.raises(ConflictError, match="rename it back"):
            client.restore_snapshot("s")
        writer.run_query(f"RENAME {kind} {new_name} TO {name}")
    writer.run_query("DROP TABLE d.copy SYNC")
    with pytest.raises(ConflictError, match=r"inner_id.*restore that first"):
        client.restore_snapshot("s", table="d.copy")
    client.restore_snapshot("s")
    writer.run_query("INSERT INTO d.source VALUES (2)")
    assert list_ids(writer, "copy") == [1, 2]


def test_promotion_moves_the_table_behind_a_views_alias(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    arguments_by_target = {"a": "'d', 'a'", "`b b`": "d.`b b`", "c": "'c'", "`it's`": "d, `it's`"}
    create_tables(old, "source", *arguments_by_target)
    for index, arguments in enumerate(arguments_by_target.values()):
        run_statements(
            old,
            f"CREATE TABLE d.alias_{index} ENGINE = Alias({arguments})",
            f"CREATE MATERIALIZED VIEW d.to_{index} TO d.alias_{index} AS SELECT id FROM d.source",
        )
    fleet.cluster.run_cli(
        "promote", "--from", "old", "--table", "d.source", "--server", new.member.url
    )
    new.run_query("INSERT INTO d.source VALUES (1)")
    for index, target in enumerate(arguments_by_target):
        assert list_ids(new, target) == [1]
        wait_for_rows(old, f"SELECT id FROM d.alias_{index}", [[1]])


def test_follower_refuses_to_alter_a_table_without_a_disk(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "t")
    run_statements(
        writer,
        "CREATE TABLE d.merged (id UInt64) ENGINE = Merge('d', '^t$')",
        "CREATE TABLE d.input (id UInt64) ENGINE = Null",
        "CREATE MATERIALIZED VIEW d.to_t TO d.t AS SELECT id FROM d.input",
        "INSERT INTO d.input VALUES (300)",
    )
    expected = summarize_server(writer)
    wait_for_summary(reader, expected)
    for change in [
        "d.merged MODIFY COLUMN id UInt8",
        "d.input ADD COLUMN added UInt8",
        "d.to_t MODIFY COMMENT 'changed'",
    ]:
        with pytest.raises(ClickHouseError, match="Read-only file system"):
            reader.run_query(f"ALTER TABLE {change}")
    assert summarize_server(reader) == expected
