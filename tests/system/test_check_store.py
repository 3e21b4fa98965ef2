"""`blobpool check-store`."""

import itertools
import json
import signal
import subprocess
import time
from email.utils import formatdate

from harness import BIN_DIRECTORY, BUCKET, POOL_PREFIX, POOL_URL, make_environment
from store_proxy import run_store_proxy


def run_checks(cluster, endpoint=None):
    """Returns the exit status, and the checks by name."""
    arguments = ["--pool", POOL_URL, "--endpoint", endpoint or cluster.store.url, "--json"]
    result = cluster.run_cli("check-store", *arguments, check=False)
    return result.returncode, {
        check["name"]: check for check in json.loads(result.stdout)["checks"]
    }


def test_sound_store_passes_and_only_test_objects_are_deleted(cluster):
    expected_objects = cluster.store.list_objects()
    abandoned_key = f"{POOL_PREFIX}/pool/check-{0:014}-{0:016}/object"
    cluster.store.make_s3_client().put_object(Bucket=BUCKET, Key=abandoned_key)

    exit_status, checks = run_checks(cluster)

    assert exit_status == 0, checks
    for name in ("permissions", "conditions", "consistency", "listing", "cleanup"):
        assert checks[name]["outcome"] == "passed", checks[name]
    assert checks["conflicts"]["measurements"]["conflict_count"] == 0
    assert checks["throughput"]["measurements"]["single_put_bytes_per_second"] > 0
    assert cluster.store.list_objects() == expected_objects


def test_reports_the_behaviour_of_the_strict_profile(start_cluster):
    cluster = start_cluster(latency="s3-strict", has_store_tls=True, initialize=False)

    exit_status, checks = run_checks(cluster)

    assert exit_status == 0, checks
    assert checks["checksums"]["outcome"] == "passed"
    assert checks["conflicts"]["measurements"]["conflict_count"] > 0
    assert checks["latency"]["measurements"]["put_p50_ms"] > 40
    assert checks["throughput"]["measurements"]["single_get_bytes_per_second"] < 90e6
    assert cluster.store.list_objects() == {}


def test_names_each_defect_of_a_store(start_cluster):
    cluster = start_cluster(initialize=False)
    node_offsets = itertools.cycle([0, 20])

    def damage_request(request):
        del request.headers["If-Match"]
        request.url = request.url.replace("start-after=", "x-ignored=")
        if request.data == b"version 2":
            request.data = b"version 1"
        return (403, "AccessDenied") if "/transfer-" in request.url else None

    def skew_clocks(headers):
        headers["Date"] = formatdate(time.time() + next(node_offsets), usegmt=True)

    with run_store_proxy(cluster.store.url, damage_request, skew_clocks) as url:
        exit_status, checks = run_checks(cluster, url)

    assert exit_status == 1
    for name in ("conditions", "consistency", "listing", "clocks", "latency"):
        assert checks[name]["outcome"] == "failed", checks[name]
    assert "ignores If-Match" in checks["conditions"]["message"]
    assert checks["checksums"]["outcome"] == "warning"
    assert cluster.store.list_objects() == {}


def test_writes_nothing_without_the_permission_to_delete(start_cluster):
    cluster = start_cluster(initialize=False)

    with cluster.emulator.inject_fault("error", status=403, operations=["delete"]):
        exit_status, checks = run_checks(cluster)

    assert exit_status == 1 and "DELETE" in checks["permissions"]["message"]
    assert cluster.emulator.get_statistics()["requests"]["PUT"] == 0


def test_interrupted_run_deletes_its_objects(start_cluster):
    cluster = start_cluster(initialize=False)
    command = [BIN_DIRECTORY / "blobpool", "check-store", *cluster.pool_arguments]
    environment = make_environment(cluster.store.get_credentials())

    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("permissions") for line in process.stdout)
        process.send_signal(signal.SIGINT)
        assert process.stdout.readlines()[-1].split()[:2] == ["cleanup", "passed"]

    assert process.returncode == 75
    assert cluster.store.list_objects() == {}
