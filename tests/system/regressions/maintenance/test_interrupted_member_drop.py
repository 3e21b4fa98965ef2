"""A `member drop` that fails after retiring the head can be completed."""

from concurrent.futures import ThreadPoolExecutor

from harness import POOL_PREFIX, wait_until
from pool_objects import get_head_key, get_member_info, read_object, write_object
from raw_api import send_request
from replication_support import drop_member, list_part_names

FILES = {"data": b"content"}


def start_diverged_members(cluster):
    """Returns a writer whose restored head lacks the part "second", and a follower that has it."""
    writer = cluster.start_member("writer")
    follower = cluster.start_member("follower", follow=["writer"])
    head_key = get_head_key(cluster, "writer")
    writer.client.insert_part("events", "first", FILES)
    writer.terminate()
    saved_head = read_object(cluster, head_key)
    writer.restart()
    position = writer.client.insert_part("events", "second", FILES).position
    assert list_part_names(follower, min_position=position) == ["first", "second"]
    writer.terminate()
    write_object(cluster, head_key, saved_head)
    writer.restart()
    wait_until(
        lambda: "lacks transactions" in str(writer.client.request_json("GET", "/v1/status")),
        "pool/state records the divergence",
    )
    return writer, follower


def interrupt_drop(cluster, writer, follower):
    """Kills `follower` after its `member drop` has retired the head, and before its next step."""
    writer.terminate()
    fault = cluster.emulator.add_fault(
        "throttle",
        access_key=follower.name,
        key_prefix=f"{POOL_PREFIX}/pool/state",
        operations=["put"],
    )
    with ThreadPoolExecutor() as executor:
        executor.submit(send_request, follower, "DELETE", "/v1/members?name=writer&to=follower")
        wait_until(
            lambda: get_member_info(cluster, "writer")["state"] == "retired", "the head is retired"
        )
        follower.kill()
    cluster.emulator.remove_fault(fault)
    follower.restart()


def test_new_member_completes_the_drop_of_its_diverged_predecessor(start_cluster):
    # No round of the collector removes the retired registration during the test.
    cluster = start_cluster(gc_grace="1h")
    writer, follower = start_diverged_members(cluster)
    interrupt_drop(cluster, writer, follower)
    writer.restart(empty_disk=True)
    position = writer.client.insert_part("other", "new", FILES).position

    assert list_part_names(follower, "other", min_position=position) == ["new"]
    assert list_part_names(follower) == ["first", "second"]


def test_repeated_drop_of_a_diverged_member_moves_its_tables(start_cluster):
    cluster = start_cluster(gc_grace="1h")
    writer, follower = start_diverged_members(cluster)
    interrupt_drop(cluster, writer, follower)
    drop_member(cluster, writer, "--to", follower.name)

    follower.client.insert_part("events", "third", FILES)
    assert list_part_names(follower) == ["first", "second", "third"]
