"""What `member drop` of an earlier release has left unfinished has no effect after the upgrade."""

import json

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_result
from harness import BUCKET, wait_until
from pool_checks import restore_fixture
from pool_objects import inspect_object
from replication_support import FILES, commit_operations, drop_member, list_part_names
from scenario_fixture import read_ids, read_tables, start_members


def open_fixture(start_cluster, fixture_name, names):
    """Returns the cluster, the fixture's expected.json, and the live members of `names`."""
    cluster = start_cluster(initialize=False)
    expected = restore_fixture(cluster, fixture_name)
    follow_rules = {name: expected["follow_rules"].get(name, []) for name in names}
    return cluster, expected, start_members(cluster, follow_rules)


def test_new_writer_inherits_no_key_of_a_dropped_writer(start_cluster):
    _, _, [recreated, new] = open_fixture(start_cluster, "v2_unfinished_drops", ["keyed", "new"])
    recreated.client.insert_part("later", "p1", FILES)
    new.client.promote(recreated.name)
    new.client.insert_part("keyed", "p1", {"data": b"keyed"}, idempotency_key="key")
    assert list_part_names(new, "keyed") == ["p1"]


def test_retry_fails_if_its_key_was_inherited_from_a_dropped_writer(start_cluster):
    _, _, [new, next_writer, spare] = open_fixture(
        start_cluster, "v2_inherited_keys", ["new", "next", "spare"]
    )
    files = {"data": b"keyed"}
    new.restart(empty_disk=True)
    for member in (new, next_writer):
        with pytest.raises(ConflictError, match="inherited from a dropped member"):
            member.client.insert_part("lost", "p1", files, idempotency_key="key")
    new.client.insert_part("lost", "p1", files, idempotency_key="new-key")
    assert list_part_names(new, "lost") == ["p1"]

    # This promotion preceded the drop, so it has brought the parts of its keys.
    spare.client.insert_part("merged", "p1", files, idempotency_key="key")
    assert list_part_names(spare, "merged") == ["p12"]


def test_lagging_follower_has_the_end_of_the_retired_log(start_cluster):
    cluster, expected, [target] = open_fixture(start_cluster, "v2_dropped_writer", ["target"])

    def request_relink(part):
        relink = {"op": "relink", "source": "behind", "table": "late", "part": part}
        return commit_operations(target, [relink]).status

    def is_unregistered():
        target.client.collect_garbage()
        return "gone" not in cluster.run_cli("member", "ls", *cluster.pool_arguments).stdout

    # The follower is stopped, and the collector frees the log that it was behind.
    wait_until(is_unregistered, "the registration of member=gone is removed", timeout=180)
    assert request_relink("absent") == 404
    assert request_relink("p1") != 404
    cluster.run_cli("repair", *cluster.pool_arguments)
    cluster.run_cli("backup", *cluster.pool_arguments, "--to", f"s3://{BUCKET}/copy")

    behind = cluster.start_member("behind", follow=["gone"])
    assert read_tables(behind.client) == expected["tables"]["behind"]


def test_snapshots_keep_their_content_after_further_drops(start_cluster):
    names = ["new", "reader"]
    cluster, expected, [new, reader] = open_fixture(start_cluster, "v2_unfinished_drops", names)
    [(snapshot, tables)] = expected["snapshots"]["reader"].items()
    assert tables["yielded"] == {"both": {"data": "both from new"}}

    drop_member(cluster, new, "--to", reader.name)

    assert read_tables(reader.client, snapshot) == tables
    reader.client.restore_snapshot(snapshot, table="yielded", to_table="copy")
    assert reader.client.read_file("copy", "both", "data") == b"both from new"


def test_only_holder_of_a_table_without_a_writer_is_not_dropped(start_cluster):
    cluster, expected, _ = open_fixture(start_cluster, "v2_dropped_writer", ["survivor"])
    result = cluster.run_cli("member", "drop", "reader", *cluster.pool_arguments, check=False)
    assert "has the only parts of table=of_collected" in result.stderr

    reader = cluster.start_member("reader", follow=expected["follow_rules"]["reader"])
    assert read_tables(reader.client) == expected["tables"]["reader"]


def test_upgrade_completes_an_interrupted_drop(start_cluster):
    cluster, _, [reader] = open_fixture(start_cluster, "v2_unfinished_drops", ["reader"])
    registrations = json.loads(inspect_object(cluster, "pool/state"))["content"]["registrations"]
    flags = [entry["is_dropped"] for entry in registrations if entry["name"] == "interrupted"]
    assert flags[-1] is False
    assert all(flags[:-1])

    reader.client.select_writer("of_interrupted")
    reader.client.insert_part("of_interrupted", "p2", FILES)
    assert list_part_names(reader, "of_interrupted") == ["p1", "p2"]


def test_superseded_parts_affect_no_select_or_restore(start_fleet):
    fleet = start_fleet(initialize=False)
    expected = restore_fixture(fleet.cluster, "v2_dropped_server")
    recreated, survivor, reader = fleet.start_servers(expected["follow_rules"])
    client = reader.member.client
    for writer, table in ((recreated, "d.superseded"), (survivor, "d.yielded")):
        wait_for_result(lambda table=table: read_ids(reader, table), [2, 3])
        client.promote(writer.name)
        client.create_snapshot(writer.name, table=table)
        reader.run_query(f"TRUNCATE TABLE {table}")
        client.restore_snapshot(writer.name)
        client.restore_snapshot(writer.name, table=table, to_table=f"{table}_copy")

        for name in (table, f"{table}_copy"):
            assert read_ids(reader, name) == [2, 3]
            wait_for_result(lambda writer=writer, name=name: read_ids(writer, name), [2, 3])
