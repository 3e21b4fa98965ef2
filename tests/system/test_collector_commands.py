"""gc, fsck, du, inspect and member, on the bucket and through a member."""

import json

import pytest

from harness import BLOB_PREFIX, BUCKET, POOL_PREFIX, make_part_files
from pool_checks import (
    assert_all_blobs_are_collected,
    assert_members_hold,
    collect_dead_blobs,
    get_blob_bytes,
    wait_for_parts,
)

FILES = make_part_files("kept", size=600_000)


@pytest.fixture
def writer(cluster):
    """A member that collects only on request, with the part t/kept."""
    member = cluster.start_member("writer", arguments=["--no-gc"])
    member.client.insert_part("t", "kept", FILES)
    return member


@pytest.fixture(params=["pool", "server"])
def run(request, cluster, writer):
    """A function that runs a command, with each of the two ways to reach the pool in turn."""
    target = cluster.pool_arguments if request.param == "pool" else ["--server", writer.url]
    return lambda *arguments, check=True: cluster.run_cli(*arguments, *target, check=check)


def read_json(result):
    return json.loads(result.stdout)


def test_gc_deletes_what_its_dry_run_and_du_predict(cluster, writer, run):
    kept_bytes = get_blob_bytes(cluster)
    writer.client.insert_part("t", "dropped", make_part_files("dropped", size=600_000))
    dropped_bytes = get_blob_bytes(cluster) - kept_bytes
    writer.client.drop_part("t", "dropped")
    usage = read_json(run("du", "--json"))
    assert usage["reclaimable_bytes"] == dropped_bytes
    assert usage["members"][0]["tables"][0]["physical_bytes"] == kept_bytes
    assert usage["logical_bytes"] == sum(map(len, FILES.values()))
    assert "RECLAIMABLE" in run("du").stdout

    assert [read_json(run("gc", "--json"))["deleted_bytes"] for _ in range(2)] == [0, 0]
    assert "would delete 1 blob," in run("gc", "--dry-run").stdout
    assert get_blob_bytes(cluster) == kept_bytes + dropped_bytes
    result = read_json(run("gc", "--full", "--json"))
    assert (result["deleted_bytes"], result["is_full"]) == (dropped_bytes, True)
    assert get_blob_bytes(cluster) == kept_bytes
    assert read_json(run("gc", "status", "--json"))["rounds"][-1]["deleted_bytes"] == dropped_bytes
    assert "incremental" in run("gc", "status").stdout


def test_pause_and_limit_apply_to_every_member(cluster, run):
    other = cluster.start_member("other")
    assert "paused" in run("gc", "pause").stdout
    run("gc", "limit", "250")
    status = other.client.request_json("GET", "/v1/gc")
    assert (status["is_paused"], status["delete_rate_limit"]) == (True, 250)
    refused = run("gc", check=False)
    assert refused.returncode == 1
    assert "gc resume" in refused.stderr
    assert run("gc", "limit", "fast", check=False).returncode == 2
    run("gc", "resume")
    assert read_json(run("gc", "--json"))["generation"] > status["generation"]


def test_fsck_names_the_part_of_a_damaged_or_missing_blob(cluster, run):
    assert "0 problems" in run("fsck", "--deep").stdout
    s3 = cluster.store.make_s3_client()
    (key,) = cluster.store.list_objects(BLOB_PREFIX)
    content = bytearray(s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())
    content[len(content) // 2] ^= 1
    s3.put_object(Bucket=BUCKET, Key=key, Body=bytes(content))
    assert read_json(run("fsck", "--json"))["problems"] == []
    result = run("fsck", "--deep", "--json", check=False)
    assert result.returncode == 1
    assert [problem["refs"] for problem in read_json(result)["problems"]] == [["writer:t/kept"]]

    s3.delete_object(Bucket=BUCKET, Key=key)
    result = run("fsck", check=False)
    assert result.returncode == 1
    assert f"{key.removeprefix(POOL_PREFIX + '/')}: the blob is missing" in result.stdout


def test_member_drop_refuses_a_live_member_and_keeps_the_replicas(cluster, writer, run):
    source = cluster.start_member("source", arguments=["--no-gc"])
    shared_files = make_part_files("shared", size=600_000)
    source.client.insert_part("t", "shared", shared_files)
    relink = {"op": "relink", "source": "source", "table": "t", "part": "shared"}
    writer.client.request_json("POST", "/v1/transactions", {"operations": [relink]})
    shared_bytes = get_blob_bytes(cluster)
    source.client.insert_part("t", "own", make_part_files("own", size=600_000))
    refused = run("member", "drop", "source", check=False)
    assert refused.returncode == 1
    assert "is live" in refused.stderr

    assert source.terminate() == 0
    assert "writes table=t" in run("member", "drop", "source", check=False).stderr
    command = ["member", "drop", "source", "--discard-tables"]
    assert "would drop member source with 2 parts" in run(*command, "--dry-run").stdout
    assert "released" in run("member", "ls").stdout
    assert read_json(run(*command, "--json"))["part_count"] == 2
    collect_dead_blobs(writer)
    assert [member["name"] for member in read_json(run("member", "ls", "--json"))["members"]] == [
        "writer"
    ]
    assert get_blob_bytes(cluster) == shared_bytes
    writer.restart(empty_disk=False)
    assert_members_hold([writer], {("t", "kept"): FILES, ("t", "shared"): shared_files})


def test_snapshot_keeps_dropped_parts_of_its_member_without_a_copy(cluster, writer):
    def run_snapshot_command(member, *arguments, check=True):
        return cluster.run_cli("snapshot", *arguments, "--server", member.url, check=check)

    other = cluster.start_member("other", follow=["writer"], arguments=["--no-gc"])
    blobs = cluster.store.list_objects(BLOB_PREFIX)
    run_snapshot_command(writer, "create", "nightly")
    assert read_json(run_snapshot_command(other, "ls", "--json")) == {"snapshots": []}
    assert run_snapshot_command(other, "restore", "nightly", check=False).returncode == 1
    writer.client.drop_part("t", "kept")
    wait_for_parts(other, [])
    collect_dead_blobs(writer)

    run_snapshot_command(writer, "restore", "nightly")
    wait_for_parts(other, [("t", "kept")])
    assert_members_hold([writer, other], {("t", "kept"): FILES})
    assert cluster.store.list_objects(BLOB_PREFIX) == blobs
    writer.client.drop_part("t", "kept")
    run_snapshot_command(writer, "delete", "nightly")
    assert_all_blobs_are_collected(cluster, writer)


def test_inspect_decodes_every_key_of_the_bucket(cluster, writer, run):
    writer.client.collect_garbage()
    documents = [read_json(run("inspect", key)) for key in cluster.store.list_objects()]
    by_type = {document["type"]: document["content"] for document in documents}
    assert {"PoolConfig", "PoolState", "Head", "IndexRoot", "Blob"} <= set(by_type)
    assert by_type["PoolConfig"]["peer_secret"] == "(hidden)"
    assert {file["path"] for file in by_type["Blob"]["manifests"][0]["files"]} == set(FILES)
    assert run("inspect", "heads/absent", check=False).returncode == 1
