"""A follower's mount shows a part that has replaced a directory."""

from mount_support import read_files, sync_path, write_files


def test_follower_shows_part_that_replaces_nested_directory(cluster):
    writer = cluster.start_member("writer", mount=True)
    follower = cluster.start_member("follower", follow=["writer"], mount=True)
    table = writer.mount / "events"
    write_files(table, {"current/month=1/data": b"old"})
    sync_path(table)
    position = writer.client.insert_part("events", "next", {"month=1/data": b"new"}).position
    follower.client.list_parts("events", min_position=position)
    assert read_files(follower.mount / "events/current") == {"month=1/data": b"old"}
    # `rm -r current && mv next current` gives such a transaction, if both are within 100 ms.
    parts = [part.name for part in writer.client.list_parts("events") if part.name != "next"]
    operations = [{"op": "drop", "table": "events", "part": part} for part in parts]
    operations.append(
        {
            "op": "rename",
            "table": "events",
            "part": "next",
            "to_table": "events",
            "to_part": "current",
        }
    )
    reply = writer.client.request_json("POST", "/v1/transactions", {"operations": operations})
    parts = follower.client.list_parts("events", min_position=reply["position"])
    assert "current" in [part.name for part in parts]
    assert read_files(follower.mount / "events") == {"current/month=1/data": b"new"}
