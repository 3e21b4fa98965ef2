"""Promotion and durable follow rules."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from botocore.exceptions import ClientError

from blobpool import ConflictError, TableAccess
from harness import make_part_files, wait_until
from pool_checks import list_all_parts, wait_for_parts
from raw_api import assert_error, send_request

FILES = make_part_files("p")


def test_live_writer_hands_over_under_load_and_takes_the_table_back(cluster, member):
    replica = cluster.start_member("replica", follow=["writer"], gateway=True)
    reader = cluster.start_member("reader", follow=["writer"])
    member.client.insert_part("metrics", "p", FILES)
    acknowledged_parts = {("metrics", "p")}

    def insert_until_refused():
        for index in itertools.count():
            member.client.insert_part("events", str(index), FILES)
            acknowledged_parts.add(("events", str(index)))

    with ThreadPoolExecutor() as executor:
        inserts = executor.submit(insert_until_refused)
        try:
            wait_until(lambda: len(acknowledged_parts) > 5, "some inserts are acknowledged")
            promotion = replica.client.promote("writer", table="ev*")
            assert promotion.tables == ["events"]
            parts_at_promotion = list_all_parts(replica)
            with pytest.raises(ConflictError, match="member=replica"):
                inserts.result(timeout=90)
        finally:
            member.kill()
    assert parts_at_promotion == acknowledged_parts

    member.restart()
    member.client.insert_part("metrics", "q", FILES)
    replica.make_gateway_client().put_object(Bucket="events", Key="key", Body=b"content")
    for follower in [member, reader]:
        wait_for_parts(follower, acknowledged_parts | {("metrics", "q"), ("events", "key")})
        assert follower.client.get_table_access("events") == TableAccess("replica", False)
    assert member.client.promote("replica").term > promotion.term
    member.client.drop_part("events", "key")
    wait_for_parts(reader, acknowledged_parts | {("metrics", "q")})


def test_retry_at_the_new_writer_does_not_resurrect_a_merged_part(cluster, member):
    replica = cluster.start_member("replica", follow=["writer"])
    member.client.insert_part("events", "p", FILES, idempotency_key="key")
    member.client.insert_part("events", "merged", FILES, replace=["p"])
    replica.client.promote("writer")
    replica.client.insert_part("events", "p", FILES, idempotency_key="key")
    assert list_all_parts(replica) == {("events", "merged")}


def test_dead_writer_returns_and_members_restart_with_their_old_flags(cluster):
    writer = cluster.start_member("writer", gateway=True)
    replica = cluster.start_member("replica", follow=["writer"])
    reader = cluster.start_member("reader", follow=["writer"])
    writer.client.insert_part("events", "old", FILES)
    writer.kill()

    result = cluster.run_cli("promote", "--from", "writer", "--server", replica.url, "--json")

    term = replica.client.promote("writer").term
    expected_reply = {"from": "writer", "to": "replica", "term": term, "tables": ["events"]}
    expected_reply |= {"is_dry_run": False, "local_tables": {}, "needs_clickhouse_start": False}
    assert json.loads(result.stdout) == expected_reply
    assert (
        replica.client.request_json("POST", "/v1/promotions", {"from": "writer"}) == expected_reply
    )
    replica.client.insert_part("events", "new", FILES)
    for restarted in [replica, reader, writer]:
        restarted.restart()
    with pytest.raises(ConflictError, match="member=replica"):
        writer.client.drop_part("events", "old")
    with pytest.raises(ClientError, match="member=replica"):
        writer.make_gateway_client().put_object(Bucket="events", Key="key", Body=b"")
    expected_parts = {("events", "old"), ("events", "new")}
    for restarted in [replica, reader, writer]:
        assert list_all_parts(restarted) == expected_parts

    assert writer.terminate() == 0
    cluster.run_cli("member", "drop", "writer", *cluster.pool_arguments)
    wait_for_parts(cluster.start_member("late", follow=["writer"]), expected_parts)
    writer.restart()
    with pytest.raises(ConflictError, match="member=replica"):
        writer.client.insert_part("events", "newer", FILES)


def test_invalid_promotion_changes_nothing(cluster, member):
    replica = cluster.start_member("replica", follow=["writer"])
    member.client.insert_part("events", "p", FILES)
    for body, status, code in [
        ({}, 400, "invalid_argument"),
        ({"from": "writer", "tables": "other"}, 400, "invalid_argument"),
        ({"from": "writer", "table": ""}, 400, "invalid_argument"),
        ({"from": "replica"}, 400, "invalid_argument"),
        ({"from": "writter"}, 404, "not_found"),
        ({"from": "writer", "table": "evnts"}, 404, "not_found"),
    ]:
        assert_error(send_request(replica, "POST", "/v1/promotions", body), status, code)
    assert member.client.get_table_access("events") == TableAccess("writer", True)


def test_removed_follow_rule_stays_removed_after_a_restart(cluster, member):
    replica = cluster.start_member("replica", follow=["writer"])
    cluster.run_cli("follow", "set", "other", "--server", replica.url)

    replica.restart()

    assert replica.client.request_json("GET", "/v1/follows") == {"follows": ["other"]}
    assert replica.client.get_status().unknown_sources == ["other"]


def test_gateway_refuses_only_the_tables_of_followed_sources(cluster, member):
    other = cluster.start_member("other")
    replica = cluster.start_member("replica", follow=["writer", "other"], gateway=True)
    member.client.insert_part("events", "p", FILES)
    other.client.insert_part("metrics", "p", FILES)
    wait_for_parts(replica, [("events", "p"), ("metrics", "p")])

    cluster.run_cli("follow", "remove", "writer", "--server", replica.url)

    client = replica.make_gateway_client()
    for bucket in ["events", "absent"]:
        client.put_object(Bucket=bucket, Key="key", Body=b"")
    with pytest.raises(ClientError, match="member=other"):
        client.put_object(Bucket="metrics", Key="key", Body=b"")


def test_conditional_put_that_a_promotion_overtakes_is_no_conflict(cluster):
    writer = cluster.start_member("writer", gateway=True)
    replica = cluster.start_member("replica", follow=["writer"])
    writer.client.insert_part("events", "old", FILES)
    target = {"Bucket": "events", "Key": "key"}
    headers = {"Content-Length": "2", "If-None-Match": "*"}
    url = urlsplit(
        writer.make_gateway_client(signature_version="s3v4").generate_presigned_url(
            "put_object", target
        )
    )
    with closing(HTTPConnection(url.netloc)) as connection:
        connection.request("PUT", f"{url.path}?{url.query}", b"a", headers)
        writer.make_gateway_client().list_objects_v2(Bucket="events")
        replica.client.promote("writer")
        connection.send(b"b")
        response = connection.getresponse()
        # 503 if the gateway has received the header only during the promotion.
        assert response.status in (403, 503), response.read()
