"""Followers of a source that is restored, re-created, copied, dropped or damaged."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from blobpool import Relink, TransientError
from harness import make_part_files, wait_until
from pool_checks import assert_members_hold, collect_dead_blobs, list_all_parts, wait_for_parts
from pool_objects import copy_live_pool, get_head_key, read_object, write_object


def insert_part(member, table, part, seed=None, **options):
    return member.client.insert_part(table, part, make_part_files(seed or part), **options).position


def get_status(member):
    return member.client.request_json("GET", "/v1/status")


def test_follower_converges_to_a_restored_head_after_a_repair(cluster):
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    insert_part(writer, "t", "a")
    key = get_head_key(cluster, "writer")
    saved_head = read_object(cluster, key)
    insert_part(writer, "t", "b", "lost", replace=["a"])
    insert_part(writer, "t", "c", "lost")
    wait_for_parts(follower, {("t", "b"), ("t", "c")})
    writer.terminate()
    write_object(cluster, key, saved_head)
    writer.restart()

    position = insert_part(writer, "t", "b")
    wait_until(lambda: get_status(writer)["problems"], "the follower reports the divergence")
    with pytest.raises(TransientError, match="run `blobpool repair`"):
        follower.make_client(retry_timeout=0).list_parts("t")
    assert "member=writer" in cluster.run_cli("fsck", *cluster.pool_arguments, check=False).stdout

    assert "from its restored head" in cluster.run_cli("repair", *cluster.pool_arguments).stdout

    cluster.run_cli("fsck", *cluster.pool_arguments)
    assert follower.client.read_part("t", "b", min_position=position) == make_part_files("b")
    assert_members_hold([writer, follower], {("t", name): make_part_files(name) for name in "ab"})


def test_followers_read_the_bytes_of_a_recreated_member(cluster):
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    for part in ("p", "retired"):
        insert_part(writer, "t", part, "old")
    wait_for_parts(follower, {("t", "p"), ("t", "retired")})
    writer.terminate()
    cluster.run_cli("member", "drop", "writer", "--discard-tables", *cluster.pool_arguments)
    writer.restart()

    position = insert_part(writer, "t", "p")

    assert follower.client.read_part("t", "p", min_position=position) == make_part_files("p")
    assert list_all_parts(cluster.start_member("new", follow=["writer"])) == {("t", "p")}


def test_members_of_a_copy_on_another_store_never_use_the_original(start_cluster):
    original, copy = start_cluster(lease_ttl="5s"), start_cluster(initialize=False)
    writer = original.start_member("writer")
    writer.client.insert_part("t", "first", make_part_files("first", size=1_000_000))
    wait_until(lambda: original.store.list_objects("pool/blobs/"), "the blob is stored")
    copy_live_pool(original, copy)
    copied_member = copy.start_member("other", follow=["writer"])
    files = make_part_files("shared", size=1_000_000)

    copied_member.client.insert_part("copy", "p", files)
    writer.client.insert_part("t", "p", files)

    assert original.start_member("reader", follow=["writer"]).client.read_part("t", "p") == files
    assert list_all_parts(copied_member) == {("t", "first"), ("copy", "p")}
    assert not get_status(copied_member)["sources"][0]["is_peer_connected"]


def test_members_with_different_endpoint_names_are_peers(cluster):
    cluster.start_member("writer")
    cluster.pool_arguments[-1] = cluster.store.url.replace("127.0.0.1", "localhost")
    follower = cluster.start_member("follower", follow=["writer"])
    wait_until(lambda: get_status(follower)["sources"][0]["is_peer_connected"], "they connect")


def test_follower_recovers_shown_parts_after_a_refused_drop_of_its_source(start_cluster):
    cluster = start_cluster(lease_ttl="5s", gc_grace="1s")
    operator, writer = cluster.start_member("operator"), cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    fault = cluster.emulator.add_fault("throttle", access_key="follower", operations=["put"])
    insert_part(writer, "t", "p")
    wait_until(lambda: get_status(follower)["uncommitted_relink_age_seconds"] > 0, "p is shown")
    follower.kill()
    writer.terminate()
    command = ["member", "drop", "writer", "--to", "operator", *cluster.pool_arguments]
    wait_until(
        lambda: (
            "member=follower is stopped"
            in cluster.run_cli(*command, "--dry-run", check=False).stderr
        ),
        "the follower's lease has ended",
    )
    assert cluster.run_cli(*command, check=False).returncode == 1
    collect_dead_blobs(operator)
    cluster.emulator.remove_fault(fault)

    follower.restart()

    assert follower.client.read_part("t", "p") == make_part_files("p")


def test_damaged_source_affects_only_its_tables(cluster):
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    insert_part(writer, "followed", "p")
    key = get_head_key(cluster, "writer")
    wait_for_parts(follower, {("followed", "p")})
    writer.terminate()
    write_object(cluster, key, read_object(cluster, key)[:-1])

    follower.restart()

    insert_part(follower, "own", "p")
    assert follower.client.read_part("own", "p") == make_part_files("p")
    with pytest.raises(TransientError, match="source=writer"):
        follower.make_client(retry_timeout=0).read_part("followed", "p")


def test_position_waits_for_a_table_that_arrives_through_a_relay(cluster):
    writer = cluster.start_member("writer")
    cluster.start_member("relay", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer:events*", "relay"])
    position = insert_part(writer, "metrics", "p")
    assert reader.client.read_part("metrics", "p", min_position=position) == make_part_files("p")


def test_table_stays_followed_while_its_rule_is_being_replaced(cluster):
    writer = cluster.start_member("writer")
    relay = cluster.start_member("relay", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer:events*", "relay"])
    relay.client.list_tables(min_position=insert_part(writer, "metrics", "old"))
    cluster.emulator.add_fault("stall", access_key="relay", operations=["put"], delay_seconds=1)
    rules = ["writer:metrics"]
    with ThreadPoolExecutor() as executor:
        change = executor.submit(
            relay.client.request_json, "PUT", "/v1/follows", {"follows": rules}
        )
        wait_until(lambda: change.done() or not get_status(relay)["sources"], "the change begins")
        access = executor.submit(relay.client.get_table_access, "metrics")
        position = insert_part(writer, "metrics", "p")
        assert len(reader.client.list_parts("metrics", min_position=position)) == 2
        assert not access.result().is_writable
        assert change.result() == {"follows": rules}


def test_changes_omit_the_drop_of_a_replica_whose_part_was_relinked(cluster):
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    insert_part(writer, "t", "p")
    wait_for_parts(follower, {("t", "p")})
    follower.client.commit_transaction([Relink("writer", "t", "p")])
    start = follower.client.request_json("GET", "/v1/changes")["position"]
    follower.client.list_tables(min_position=writer.client.drop_part("t", "p"))
    insert_part(follower, "own", "last")

    changes = follower.client.request_json("GET", f"/v1/changes?after={start}")["transactions"]

    assert [(change["drops"], len(change["inserts"])) for change in changes] == [([], 1)]
