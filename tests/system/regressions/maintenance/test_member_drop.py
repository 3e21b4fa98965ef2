"""`member drop` leaves no table with a dropped writer, and no follower behind a retired log."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, list_ids
from harness import wait_until
from pool_checks import collect_dead_blobs, wait_for_parts
from pool_objects import flip_bit, get_head_key, get_member_info
from raw_api import send_request
from replication_support import (
    FILES,
    commit_operations,
    drop_member,
    insert_durable_replica,
    list_part_names,
)

UUID_CLAUSE = "UUID '11111111-1111-4111-8111-111111111111'"


def check_refusal(cluster, member, reason, *options):
    """The drop of the stopped `member` fails, and appends nothing to its log."""
    sequence = get_member_info(cluster, member.name)["sequence"]
    command = ["member", "drop", member.name, *options, *cluster.pool_arguments]
    result = cluster.run_cli(*command, check=False)
    assert (result.returncode, reason in result.stderr) == (1, True), result.stderr
    info = get_member_info(cluster, member.name)
    assert (info["sequence"], info["state"] == "retired") == (sequence, False)


@pytest.fixture
def cluster(start_cluster):
    """No round of the collector removes a retired registration during a test."""
    return start_cluster(gc_grace="10m")


def test_writer_keeps_the_part_of_an_idempotency_key_until_a_promotion(cluster, member):
    new_writer = cluster.start_member("new")
    member.client.insert_part("other", "p0", FILES)
    member.client.insert_part("events", "p1", FILES, idempotency_key="key")
    member.client.insert_part("events", "merged", FILES, replace=["p1"])
    new_writer.client.promote(member.name, table="other")
    member.terminate()
    check_refusal(cluster, member, "writes table=events; move its tables with --to MEMBER")

    drop_member(cluster, member, "--to", new_writer.name)
    new_writer.client.insert_part("events", "p1", FILES, idempotency_key="key")
    assert list_part_names(new_writer) == ["merged"]


@pytest.mark.parametrize("option", ["--to=spare", "--discard-tables"])
@pytest.mark.parametrize("follower_state", ["stopped", "killed", "damaged"])
def test_follower_that_needs_the_log_prevents_the_drop(cluster, member, follower_state, option):
    cluster.start_member("spare")
    follower = cluster.start_member("follower", follow=[member.name])
    insert_durable_replica(member, follower, "first")
    if follower_state == "killed":
        follower.kill()
    else:
        follower.terminate()
    member.client.insert_part("events", "second", FILES)
    member.terminate()
    if follower_state == "killed":
        wait_until(
            lambda: get_member_info(cluster, follower.name)["state"] != "live",
            "the follower's lease has ended",
        )
    if follower_state == "damaged":
        flip_bit(cluster, get_head_key(cluster, follower.name))
        check_refusal(cluster, member, "member=follower is damaged", option)
        cluster.run_cli("repair", *cluster.pool_arguments)
    else:
        check_refusal(cluster, member, "member=follower is stopped", option)

    follower.restart()
    assert list_part_names(follower) == ["first", "second"]
    drop_member(cluster, member, option)
    assert list_part_names(follower) == (["first", "second"] if option == "--to=spare" else [])


def test_repaired_follower_regains_the_parts_of_a_dropped_source(cluster):
    spare = cluster.start_member("spare")
    spare.client.insert_part("other", "first", FILES)
    writer = cluster.start_member("writer", follow=["spare"])
    follower = cluster.start_member("follower", follow=["writer"])
    for part in ("first", "second"):
        writer.client.insert_part("events", part, FILES)
    drop_member(cluster, writer, "--to", "spare")
    follower.terminate()
    flip_bit(cluster, get_head_key(cluster, follower.name))
    cluster.run_cli("repair", *cluster.pool_arguments)
    follower.restart()

    wait_until(lambda: list_part_names(follower) == ["first", "second"], "the parts return")


def test_relink_from_a_killed_follower_reflects_its_dropped_source(cluster, member):
    spare, target = cluster.start_member("spare"), cluster.start_member("target")
    follower = cluster.start_member("follower", follow=[member.name])
    insert_durable_replica(member, follower, "p1")
    member.client.insert_part("events", "merged", FILES, replace=["p1"])
    drop_member(cluster, member, "--to", spare.name)
    follower.kill()

    def request_relink(part):
        relink = {"op": "relink", "source": "follower", "table": "events", "part": part}
        return commit_operations(target, [relink]).status

    assert request_relink("p1") in (404, 503)
    assert request_relink("merged") != 404


def test_several_members_are_dropped_through_another_server(cluster, member):
    spare, other = cluster.start_member("spare"), cluster.start_member("other")
    follower = cluster.start_member("follower", follow=[member.name])
    follower.client.insert_part("own", "p", FILES)
    follower.terminate()
    member.client.insert_part("events", "p", FILES)
    member.terminate()
    target = "/v1/members?name=writer&name=follower&to=spare"
    assert b"send the request to the new writer" in send_request(other, "DELETE", target).body

    command = ["member", "drop", "writer", "follower", "--to", "spare", "--server", other.url]
    assert "would drop member follower, writer" in cluster.run_cli(*command, "--dry-run").stdout
    assert spare.client.list_tables() == []
    assert json.loads(cluster.run_cli(*command, "--json").stdout)["part_count"] == 2

    wait_for_parts(spare, {("events", "p"), ("own", "p")})
    assert cluster.run_cli("member", "ls", *cluster.pool_arguments).stdout.count("retired") == 2


@pytest.mark.parametrize("option", ["--to=spare", "--discard-tables"])
def test_both_members_of_a_pending_move_are_dropped_only_with_an_option(cluster, member, option):
    new_writer, spare = cluster.start_member("new"), cluster.start_member("spare")
    member.client.insert_part("events", "p", FILES)
    rule = {"key_prefix": "pool/pool/catalog", "operations": ["put"], "delay_seconds": 3}
    with ThreadPoolExecutor() as executor, cluster.emulator.inject_fault("stall", **rule):
        executor.submit(new_writer.make_client(retry_timeout=0).promote, member.name)
        wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the move is sent")
        new_writer.kill()
    wait_until(lambda: spare.client.list_catalog()[0].writers == ["new"], "the move is recorded")
    member.terminate()
    wait_until(
        lambda: get_member_info(cluster, "new")["state"] != "live", "the lease of new has ended"
    )

    command = ["member", "drop", member.name, "new", *cluster.pool_arguments]
    result = cluster.run_cli(*command, check=False)
    assert (result.returncode, "--to MEMBER" in result.stderr) == (1, True), result.stderr
    cluster.run_cli(*command, option)
    assert list_part_names(spare) == (["p"] if option == "--to=spare" else [])


def test_scheduled_snapshot_keeps_both_contents_after_a_drop(start_cluster):
    cluster = start_cluster()
    old, new = cluster.start_member("old"), cluster.start_member("new")
    arguments = ["--snapshot-interval=2s", "--snapshot-retention=1h"]
    reader = cluster.start_member("reader", follow=["old", "new"], arguments=arguments)
    for writer in (old, new):
        insert_durable_replica(writer, reader, "p", {"data": writer.name.encode()})

    def find_snapshot():
        for snapshot in reader.client.list_snapshots()[-1:]:
            if reader.client.list_parts("events", snapshot=snapshot.name)[0].is_conflicted:
                return snapshot.name
        return None

    snapshot = wait_until(find_snapshot, "a snapshot has both contents")
    drop_member(cluster, old, "--discard-tables")
    assert reader.client.read_file("events", "p", "data") == b"new"
    drop_member(cluster, new, "--to", reader.name)
    collect_dead_blobs(reader)

    assert reader.client.list_parts("events", snapshot=snapshot)[0].is_conflicted
    for name in ("old", "new"):
        content = reader.client.read_file("events", "p", "data", snapshot=snapshot, origin=name)
        assert content == name.encode()


def create_table_with_ids(server, row_ids):
    run_statements(
        server,
        "CREATE DATABASE IF NOT EXISTS d",
        f"CREATE TABLE d.t {UUID_CLAUSE} {MERGE_TREE} PARTITION BY id",
        *[f"INSERT INTO d.t VALUES ({row_id})" for row_id in row_ids],
    )


@pytest.mark.parametrize("writer_name", ["a", "b"])
def test_table_of_a_discarded_name_and_uuid_has_only_its_own_rows(fleet, writer_name):
    first, second, spare = fleet.start_servers({"a": [], "b": [], "spare": ["a", "b"]})
    query = "SELECT id FROM d.t ORDER BY id"
    create_table_with_ids(first, [100, 101])
    wait_for_rows(spare, query, [[100], [101]])
    first.stop_with_member()
    result = fleet.cluster.run_cli("member", "drop", "a", "--server", spare.member.url, check=False)
    assert "writes table=d.t" in result.stderr
    assert list_ids(spare, "t") == [100, 101]

    fleet.cluster.run_cli("member", "drop", "a", "--discard-tables", "--server", spare.member.url)
    writer = first if writer_name == "a" else second
    if writer is first:
        first.restart_with_member(empty_disk=True)
    create_table_with_ids(writer, [1])
    wait_for_rows(spare, "SELECT min(id) FROM d.t", [[1]])
    assert list_ids(spare, "t") == [1]

    client = spare.member.client
    client.promote(writer_name)
    client.create_snapshot("saved")
    spare.run_query("TRUNCATE TABLE d.t")
    client.restore_snapshot("saved")
    client.restore_snapshot("saved", table="d.t", to_table="d.copy")
    for table in ("t", "copy"):
        assert list_ids(spare, table) == [1]
        wait_for_rows(writer, f"SELECT id FROM d.{table}", [[1]])


def test_new_writer_writes_and_restores_the_clickhouse_table(fleet):
    writer, spare, reader = fleet.start_servers(
        {"writer": [], "spare": ["writer"], "reader": ["writer"]}
    )
    query = "SELECT id FROM d.t ORDER BY id"
    create_table_with_ids(writer, [1, 2])
    wait_for_rows(spare, query, [[1], [2]])
    spare.member.client.create_snapshot("saved")
    writer.run_query("ALTER TABLE d.t DROP PARTITION 1")
    writer.stop_with_member()

    fleet.cluster.run_cli(
        "member", "drop", "writer", "--to", "spare", *fleet.cluster.pool_arguments
    )

    spare.run_query("INSERT INTO d.t VALUES (3)")
    wait_for_rows(reader, query, [[2], [3]])
    spare.member.client.restore_snapshot("saved")
    for server in (spare, reader):
        wait_for_rows(server, query, [[1], [2]])


def test_new_writer_keeps_its_replica_of_a_damaged_members_clickhouse_table(fleet):
    writer, spare, reader = fleet.start_servers(
        {"writer": [], "spare": ["writer"], "reader": ["writer"]}
    )
    query = "SELECT id FROM d.t ORDER BY id"
    create_table_with_ids(writer, [1])
    for follower in (spare, reader):
        wait_for_rows(follower, query, [[1]])
    writer.stop_with_member()
    # A shutdown commits the replicas, which the damaged log could not restore.
    for follower in (spare, reader):
        follower.stop_with_member()
        follower.restart_with_member()
    flip_bit(fleet.cluster, get_head_key(fleet.cluster, "writer"))

    fleet.cluster.run_cli("member", "drop", "writer", "--to", "spare", "--server", spare.member.url)

    spare.run_query("INSERT INTO d.t VALUES (2)")
    wait_for_rows(reader, query, [[1], [2]])


def write_tables_and_damage_head(cluster, followers_by_table):
    """Member "writer" inserts one part into each table, which those followers store, and stops."""
    writer = cluster.start_member("writer")
    for table, followers in followers_by_table.items():
        position = writer.client.insert_part(table, "p1", FILES).position
        for follower in followers:
            assert list_part_names(follower, table, min_position=position) == ["p1"]
            follower.terminate()
            follower.restart()
    writer.terminate()
    flip_bit(cluster, get_head_key(cluster, writer.name))


def test_new_writer_needs_the_tables_of_each_follower_of_a_damaged_member(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    first, second = (cluster.start_member(name, follow=[f"writer:{name}"]) for name in "ab")
    write_tables_and_damage_head(cluster, {"a": [first], "b": [second]})
    command = ["member", "drop", "writer", "--to", "a", "--server", first.url]
    assert (
        "table=b that member=b has; let a follow b" in cluster.run_cli(*command, check=False).stderr
    )

    cluster.run_cli("follow", "add", "b", "--server", first.url)
    wait_for_parts(first, {("a", "p1"), ("b", "p1")})
    first.terminate()
    first.restart()
    cluster.run_cli(*command)
    first.client.drop_part("b", "p1")
    wait_for_parts(second, set())


def test_unfollowed_table_of_a_damaged_member_is_lost_only_on_request(start_cluster):
    cluster = start_cluster(lease_ttl="5s")
    spare = cluster.start_member("spare", follow=["writer:events"])
    write_tables_and_damage_head(cluster, {"events": [spare], "unfollowed": []})
    command = ["member", "drop", "writer", "--to", "spare", "--server", spare.url]
    result = cluster.run_cli(*command, check=False)
    assert "no other member has its table=unfollowed" in result.stderr

    cluster.run_cli(*command, "--discard-tables")
    spare.client.insert_part("events", "p2", FILES)
    wait_for_parts(spare, {("events", "p1"), ("events", "p2")})
