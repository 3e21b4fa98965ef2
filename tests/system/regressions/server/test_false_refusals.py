"""The checks of backup, promotion and listing do not refuse a valid request."""

import threading
from contextlib import suppress

import pytest

from blobpool import TransientError
from harness import BUCKET, POOL_URL
from pool_checks import list_all_parts, wait_for_parts
from pool_objects import flip_bit, get_head_key
from store_proxy import run_store_proxy

FILES = {"data": b"1"}


@pytest.mark.parametrize("has_equal_content", [False, True])
def test_backup_succeeds_while_writers_insert_and_drop_parts(cluster, has_equal_content):
    writers, _ = cluster.start_fleet(2, 0)
    lock = threading.Lock()

    def write_before_head_reads(request):
        if request.method == "GET" and request.url.endswith("/pool/pool/state"):
            with lock:
                for writer in writers:
                    files = FILES if has_equal_content else {"data": writer.name.encode()}
                    writer.client.insert_part(writer.name, "p", files)
                    writer.client.drop_part(writer.name, "p")

    with run_store_proxy(cluster.emulator.url, write_before_head_reads) as url:
        arguments = ["--pool", POOL_URL, "--endpoint", url, "--to", f"s3://{BUCKET}/copy"]
        result = cluster.run_cli("backup", *arguments, check=False)

    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("has_merge", [False, True])
def test_promotion_ignores_the_replicated_merge_of_another_writer(cluster, has_merge):
    first = cluster.start_member("first")
    second = cluster.start_member("second", follow=["first"])
    follower = cluster.start_member("follower", follow=["first", "second"])
    second.client.list_tables(min_position=first.client.insert_part("t", "a1", FILES).position)
    second.client.insert_part("t", "b1", {"data": b"2"})
    second.terminate()
    first.client.insert_part("t", "a2", {"data": b"3"}, replace=["a1"] if has_merge else [])
    expected_parts = {("t", "a2"), ("t", "b1")} | (set() if has_merge else {("t", "a1")})
    wait_for_parts(follower, expected_parts)

    result = cluster.run_cli("promote", "--from", "second", "--server", follower.url, check=False)

    assert list_all_parts(follower) == expected_parts
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("is_damaged", [False, True])
def test_killed_follower_lists_tables_that_no_follow_rule_matches(cluster, member, is_damaged):
    follower = cluster.start_member("follower", follow=["writer:t"])
    member.client.insert_part("t", "p", FILES)
    follower.client.insert_part("own", "p", FILES)
    wait_for_parts(follower, [("t", "p"), ("own", "p")])
    member.terminate()
    if is_damaged:
        flip_bit(cluster, get_head_key(cluster, "writer"))
    follower.restart()
    assert follower.client.read_part("own", "p") == FILES

    tables = []
    with suppress(TransientError):
        client = follower.make_client(retry_timeout=10)
        tables = client.request_json("GET", "/v1/tables", prefix="own")["tables"]

    assert [table["name"] for table in tables] == ["own"]
