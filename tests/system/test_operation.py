"""Metrics, shutdown, limits, and changes of the follow rules."""

import re
import signal
from contextlib import ExitStack, closing

import pytest
from prometheus_client.parser import text_string_to_metric_families

from blobpool import ConflictError
from harness import ROOT_DIRECTORY, make_part_files, wait_until
from raw_api import (
    PART_PATH,
    assert_error,
    begin_upload,
    make_tar,
    open_connection,
    read_reply,
    send_request,
)
from s3_support import expect_s3_error, get_body, put_body


def scrape_samples(member):
    text = send_request(member, "GET", "/metrics").body.decode()
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def get_metric(member, name, **labels):
    """Returns the sum of the samples that have `labels`."""
    values = [
        sample.value
        for sample in scrape_samples(member)
        if sample.name == f"blobpool_{name}" and labels.items() <= sample.labels.items()
    ]
    assert values, f"no sample has name={name} labels={labels}"
    return sum(values)


def test_metrics_report_what_happened(cluster, member):
    reader = cluster.start_member("reader", follow=["writer"])
    files = make_part_files("metrics", size=1_000_000)
    size = sum(map(len, files.values()))
    member.client.insert_part("events", "p1", files)
    with cluster.emulator.inject_fault("throttle", access_key="writer", max_count=2):
        position = member.client.insert_part("events", "p2", files).position
    reader.client.read_part("events", "p2", min_position=position)

    assert get_metric(member, "member_state", state="live") == 1
    assert 0 < get_metric(member, "lease_margin_seconds") <= 10
    assert get_metric(member, "parts") == get_metric(reader, "parts") == 2
    assert get_metric(member, "written_bytes_total") == 2 * size
    assert get_metric(member, "deduplicated_bytes_total") >= 1_000_000
    assert get_metric(member, "store_throttled_requests_total") >= 1
    assert get_metric(member, "http_request_duration_seconds_count", status="201") == 2
    assert get_metric(reader, "read_bytes_total") == size
    assert get_metric(reader, "relink_proofs_total") >= 2
    assert get_metric(reader, "replica_lag_seconds", source="writer") >= 0


def test_counters_of_seconds_advance(cluster):
    member = cluster.start_member("writer", mount=True)
    (member.mount / "table").mkdir()
    assert get_metric(member, "mount_call_seconds_total", call="mkdir") > 0
    assert get_metric(member, "mount_journal_seconds_total") > 0


def test_alert_rules_and_manual_name_exactly_the_exported_metrics(cluster, member):
    reader = cluster.start_member("reader", follow=["writer"], gateway=True, mount=True)
    put_body(reader.make_gateway_client(), "key")
    (reader.mount / "table").mkdir()
    reader.client.insert_part("events", "p", {"f": b""})
    reader.client.collect_garbage()
    exported = {re.sub("_(bucket|count|sum)$", "", item.name) for item in scrape_samples(reader)}

    def find_metric_names(path):
        names = re.findall(r"blobpool_\w+", (ROOT_DIRECTORY / path).read_text())
        return {re.sub("_(bucket|count|sum)$", "", name) for name in names}

    assert find_metric_names("packaging/alerts.yml") <= exported
    assert find_metric_names("docs/monitoring.md") == exported


def test_sigterm_finishes_pending_inserts_and_releases_the_lease(start_cluster):
    # With this TTL only a release lets the standby take over before the test's timeout.
    cluster = start_cluster(lease_ttl="10m")
    member = cluster.start_member("writer", arguments=["--drain-timeout", "80s"])
    cluster.start_member("reader", follow=["writer"])
    standby = cluster.start_member("writer", state="standby")
    files = make_part_files("drain", size=3_000_000)
    upload, remaining_bytes = begin_upload(member, PART_PATH, make_tar(files))

    member.send_signal(signal.SIGTERM)
    wait_until(lambda: send_request(member, "GET", "/readyz").status == 503, "the drain starts")
    assert_error(send_request(member, "DELETE", PART_PATH), 503, "not_mounted", "shutting down")
    upload.send(remaining_bytes)

    assert read_reply(upload).status == 201
    assert member.wait_for_exit() == 0
    standby.wait_until_live()
    assert standby.client.read_part("events", "p1") == files


def test_sigterm_ends_the_process_despite_stalled_clients_and_storage(cluster):
    member = cluster.start_member("writer", arguments=["--drain-timeout", "200ms"])
    position = send_request(member, "GET", "/v1/changes").document["position"]
    poll = open_connection(member)
    poll.request("GET", f"/v1/changes?after={position}&timeout=300")
    upload, _ = begin_upload(member, PART_PATH, make_tar(make_part_files("stalled")))

    with closing(upload), cluster.emulator.inject_fault("stall", delay_seconds=300):
        assert member.terminate() == 0

    assert_error(read_reply(poll), 503, "not_mounted")
    assert "lease_not_released" in member.read_log()


def test_connections_above_the_limit_are_refused_and_the_others_are_served(cluster):
    member = cluster.create_member("writer", arguments=["--threads", "1"])
    member.command = ["prlimit", "--nofile=256:256", *member.command]
    member.start()
    member.wait_until_live()
    tar = make_tar(make_part_files("limit"))

    with ExitStack() as stack:
        upload, remaining_bytes = begin_upload(member, PART_PATH, tar)
        assert send_request(member, "GET", "/healthz").status == 200
        for _ in range(85):
            stack.enter_context(closing(open_connection(member))).connect()
        assert_error(send_request(member, "GET", "/v1/tables"), 503, "overloaded", "=85")
        upload.send(remaining_bytes)
        assert read_reply(upload).status == 201

    assert len(member.client.list_parts("events")) == 1


def test_follower_is_promoted_and_the_former_writer_follows_it(cluster, member):
    reader = cluster.start_member("reader")

    def change_follows(target, *arguments, check=True):
        return cluster.run_cli("follow", *arguments, "--server", target.url, check=check)

    def list_part_names(target, position):
        return [part.name for part in target.client.list_parts("events", min_position=position)]

    member.client.insert_part("other", "p1", {"a": b"0"})
    position = member.client.insert_part("events", "p1", {"a": b"1"}).position
    assert change_follows(reader, "add", "writer:ev*").stdout.split() == ["FOLLOWS", "writer:ev*"]
    assert list_part_names(reader, position) == ["p1"]
    assert reader.client.list_parts("other") == []
    assert "writer:ev*" in change_follows(reader, "remove", "writer", check=False).stderr
    assert "itself" in change_follows(reader, "add", "reader", check=False).stderr

    change_follows(reader, "remove", "writer:ev*")
    change_follows(member, "set", "reader")
    with pytest.raises(ConflictError, match="member=writer"):
        reader.client.insert_part("events", "p2", {"a": b"2"}, replace=["p1"])
    reader.client.promote("writer", table="events")
    position = reader.client.insert_part("events", "p2", {"a": b"2"}, replace=["p1"]).position

    assert list_part_names(member, position) == ["p2"]
    assert change_follows(reader, "ls", "--json").stdout == '{"follows":[]}\n'


def test_metrics_report_gateway_requests(cluster):
    member = cluster.start_member("writer", gateway=True)
    client = member.make_gateway_client()
    put_body(client, "key")
    with expect_s3_error(404):
        get_body(client, "absent")
    name = "gateway_request_duration_seconds_count"
    assert get_metric(member, name, route="put_object", status="200") == 1
    assert get_metric(member, name, route="get_object", status="404") == 1


def test_new_member_names_the_existing_ones(cluster, member):
    assert '[\\"writer\\"]' in cluster.start_member("writter").read_log()
    member.restart()
    assert member.read_log().count("member_created") == 1
