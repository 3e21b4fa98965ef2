"""Members on stores with the limits and quirks that are reported of real ones."""

import http.client
import time

import pytest
from botocore.exceptions import ClientError

from harness import BUCKET, POOL_URL, make_part_files, map_in_parallel, wait_until
from store_proxy import run_store_proxy

FILES = make_part_files("store")


def insert_and_read_after_restart(cluster):
    writer = cluster.start_member("writer")
    for index in range(3):
        writer.client.insert_part("events", f"p{index}", FILES)
    writer.restart()
    assert [writer.client.read_part("events", f"p{index}") for index in range(3)] == [FILES] * 3


def test_strict_profile_refuses_overlapping_writes_and_closes_connections(start_cluster):
    emulator = start_cluster(latency="s3-strict", initialize=False).emulator
    client = emulator.make_s3_client()

    def create_object(_):
        try:
            client.put_object(Bucket=BUCKET, Key="key", IfNoneMatch="*")
        except ClientError as error:
            return error.response["Error"]["Code"]

    wait_until(
        lambda: "ConditionalRequestConflict" in map_in_parallel(create_object, range(8)),
        "a write conflicts",
    )
    assert emulator.get_statistics()["conflict_count"] > 0

    connection = http.client.HTTPConnection(emulator.port.address)
    for request_number in range(1, 102):
        connection.request("GET", "/_admin/stats")
        with connection.getresponse() as response:
            assert response.read() and response.will_close == (request_number == 100)
    connection.sock.settimeout(60)
    assert connection.sock.recv(1) == b""


def test_pool_works_on_the_strict_profile_over_tls(start_cluster):
    insert_and_read_after_restart(start_cluster(latency="s3-strict", has_store_tls=True))


def test_untrusted_certificate_is_a_permanent_error(start_cluster):
    cluster = start_cluster(has_store_tls=True, initialize=False)

    def run_init(**variables):
        environment = {"SSL_CERT_FILE": "/dev/null", **variables}
        return cluster.run_cli(
            "init", *cluster.pool_arguments, environment=environment, check=False
        )

    refused = run_init(AWS_CA_BUNDLE="")
    assert refused.returncode == 1
    assert "self-signed certificate" in refused.stderr and "AWS_CA_BUNDLE" in refused.stderr
    assert run_init().returncode == 0


def refuse_quoted_etag(request):
    return (412, "PreconditionFailed") if '"' in request.headers.get("If-Match", "") else None


def refuse_unquoted_etag(request):
    return (400, "InvalidArgument") if '"' not in request.headers.get("If-Match", '"') else None


def make_key_rate_limit():
    write_times = {}

    def limit_key_rate(request):
        if request.method != "PUT":
            return None
        if time.monotonic() < write_times.get(request.url, -1) + 1:
            return 429, "TooManyRequests"
        write_times[request.url] = time.monotonic()
        return None

    return limit_key_rate


@pytest.mark.parametrize("quirk", [refuse_quoted_etag, refuse_unquoted_etag, make_key_rate_limit()])
def test_pool_works_on_a_store_with_a_quirk(start_cluster, quirk):
    cluster = start_cluster(initialize=False, lease_ttl=None, gc_grace=None)
    with run_store_proxy(cluster.emulator.url, quirk) as url:
        cluster.pool_arguments = ["--pool", POOL_URL, "--endpoint", url]
        cluster.initialize_pool()
        insert_and_read_after_restart(cluster)


def test_member_that_starts_while_access_is_denied_stays_mounting(cluster):
    with cluster.emulator.inject_fault("error", status=403):
        member = cluster.start_member("writer", state="mounting")

        def has_been_refused_repeatedly():
            member.require_running()
            return cluster.emulator.get_statistics()["fault_count"] >= 10

        wait_until(has_been_refused_repeatedly, "the store has refused 10 requests")
        assert (
            "AccessDenied" in cluster.run_cli("status", "--server", member.url, check=False).stdout
        )
    member.wait_until_live()


def test_status_reports_a_dead_store_and_its_return(start_cluster):
    cluster = start_cluster(is_persistent=True)
    member = cluster.start_member("writer")

    def wait_for_store_state(state):
        def has_state():
            return member.client.request_json("GET", "/v1/status")["store"]["state"] == state

        wait_until(has_state, f"the store is {state}")

    cluster.store.pause()
    wait_for_store_state("stalled")
    log_offset = len(member.read_log())
    cluster.store.kill()
    wait_for_store_state("unavailable")
    assert '"state=recovering' not in member.read_log()[log_offset:]
    cluster.store.start()
    wait_for_store_state("healthy")


def test_commits_are_not_hedged_on_a_store_that_refuses_the_hedges(start_cluster):
    cluster = start_cluster(latency="s3-strict")
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    initial_count = cluster.emulator.get_statistics()["conflict_count"]

    for index in range(30):
        writer.client.insert_part("events", f"p{index}", {"data": str(index).encode()})

    assert cluster.emulator.get_statistics()["conflict_count"] - initial_count < 15
