"""A head's last batch is judged once, whatever the store's timestamps say afterwards."""

import json

import pytest

from blobpool import TransientError
from harness import BUCKET, make_part_files, wait_until
from pool_checks import assert_members_hold, wait_for_parts
from pool_objects import get_head_key, get_member_info, inspect_object

FILES_BY_PART = {("events", name): make_part_files(name) for name in ("first", "second")}


def wait_for_expiry(cluster):
    wait_until(
        lambda: get_member_info(cluster, "writer")["state"] == "expired", "expiry", interval=0.5
    )


def wait_for_renewal(cluster, head_key):
    """Afterwards the next head write is that of the next insert."""
    s3_client = cluster.store.make_s3_client()

    def get_etag():
        return s3_client.head_object(Bucket=BUCKET, Key=head_key)["ETag"]

    etag = get_etag()
    wait_until(lambda: get_etag() != etag, "the writer renews its lease", interval=0.01)


def send_late_write(cluster, writer, head_key):
    """Returns once an insert's first head write has landed after the lease.

    The store refuses all other writes of the head until its faults are cleared.
    """
    head_writes = {"key_prefix": head_key, "operations": ["conditional_put"]}
    wait_for_renewal(cluster, head_key)
    cluster.emulator.add_fault("stall", delay_seconds=11, max_count=1, **head_writes)
    cluster.emulator.add_fault("throttle", skip_count=1, **head_writes)
    with pytest.raises(TransientError, match="outcome_unknown"):
        writer.make_client(retry_timeout=0).insert_part("events", "late", {"data": b"late"})
    wait_for_expiry(cluster)
    wait_until(lambda: "commit_deadline" in inspect_object(cluster, head_key), "the write lands")


@pytest.mark.parametrize("is_followed", [True, False])
def test_acknowledged_insert_survives_a_copy_of_the_head_onto_itself(cluster, is_followed):
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    members = [writer]
    if is_followed:
        members.append(cluster.start_member("follower", follow=["writer"], arguments=["--no-gc"]))
    head_key = get_head_key(cluster, "writer")
    head_writes = {"key_prefix": head_key, "operations": ["conditional_put"]}
    wait_for_renewal(cluster, head_key)
    writer.client.insert_part("events", "first", FILES_BY_PART["events", "first"])
    fault_id = cluster.emulator.add_fault("throttle", **head_writes)
    wait_for_parts(members[-1], [("events", "first")])
    writer.kill()
    wait_for_expiry(cluster)
    cluster.store.make_s3_client().copy_object(
        Bucket=BUCKET, Key=head_key, CopySource=f"{BUCKET}/{head_key}", MetadataDirective="REPLACE"
    )
    cluster.emulator.remove_fault(fault_id)
    writer.restart()
    writer.client.insert_part("events", "second", FILES_BY_PART["events", "second"])

    report = json.loads(cluster.run_cli("fsck", "--json", *cluster.pool_arguments).stdout)
    assert report["void_snapshots"] == []
    wait_for_parts(members[-1], FILES_BY_PART)
    assert_members_hold(members, FILES_BY_PART)


@pytest.mark.parametrize("stamp_kind", ["applied", "arrival"])
def test_write_that_lands_after_the_lapse_is_void(start_cluster, stamp_kind):
    cluster = start_cluster(emulator_arguments=["--last-modified", stamp_kind])
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    # The first insert into a table also logs its claim.
    writer.client.insert_part("events", "first", {"data": b"first"})
    writer.client.drop_part("events", "first")
    initial_sequence = get_member_info(cluster, "writer")["sequence"]
    send_late_write(cluster, writer, head_key)
    cluster.emulator.clear_faults()

    writer.wait_until_live()
    assert "ABANDONED" in inspect_object(cluster, head_key)
    assert get_member_info(cluster, "writer")["sequence"] == initial_sequence
    assert_members_hold([writer, cluster.start_member("follower", follow=["writer"])], {})


@pytest.mark.parametrize("stamp_kind", ["applied", "arrival"])
def test_late_write_of_dead_holder_without_followers_is_void(start_cluster, stamp_kind):
    cluster = start_cluster(emulator_arguments=["--last-modified", stamp_kind])
    writer = cluster.start_member("writer", arguments=["--no-gc"])
    head_key = get_head_key(cluster, "writer")
    send_late_write(cluster, writer, head_key)
    writer.kill()
    cluster.emulator.clear_faults()
    writer.restart()

    assert_members_hold([writer, cluster.start_member("follower", follow=["writer"])], {})
