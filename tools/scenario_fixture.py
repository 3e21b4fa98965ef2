"""Usage: scenario_fixture.py SCENARIO OUTPUT_DIRECTORY

Writes a small pool with one history of members, which every later version must open.
OUTPUT_DIRECTORY gets objects.tar.xz, with the pool's objects, and expected.json, with each
member's follow rules and what it shows in a restored copy. See tests/fixtures/README.md.
"""

import json
import os
import sys
import tarfile
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from blobpool import Client, TransientError
from format_fixture import archive_objects, restore_objects
from harness import BUCKET, POOL_PREFIX, Cluster, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError
from harness.clickhouse_fleet import Fleet, Server
from harness.member import Member

FollowRules = dict[str, list[str]]

_MERGE_TREE = "(id UInt64) ENGINE = MergeTree ORDER BY id"
_UUID_CLAUSE = "UUID '00000000-0000-4000-8000-000000000001'"


def read_tables(client: Client, snapshot: str | None = None) -> dict[str, dict[str, Any]]:
    """Returns each part's files as text, by table and part."""

    def read_files(table: str, part: str) -> dict[str, str]:
        files = client.read_part(table, part, snapshot=snapshot)
        return {path: content.decode() for path, content in files.items()}

    return {
        table.name: {
            part.name: read_files(table.name, part.name)
            for part in client.list_parts(table.name, snapshot=snapshot)
        }
        for table in client.list_tables(snapshot=snapshot)
    }


def read_ids(server: Server, table: str) -> list[int] | None:
    """Returns None if `table` cannot be read."""
    try:
        return [row_id for [row_id] in server.run_query(f"SELECT id FROM {table} ORDER BY id")]
    except ClickHouseError:
        return None


def start_members(cluster: Cluster, follow_rules: FollowRules, **options: Any) -> list[Member]:
    members = [
        cluster.create_member(name, follow=rules, arguments=["--no-gc"], **options)
        for name, rules in follow_rules.items()
    ]
    map_in_parallel(Member.restart, members)
    return members


def restore_local_disk(server: Server, fixture_directory: Path) -> None:
    """Extracts ClickHouse's state directory, if the fixture has one for `server`."""
    archive_path = fixture_directory / f"{server.name}.tar.xz"
    if archive_path.exists():
        with tarfile.open(archive_path) as archive:
            archive.extractall(server.directory, filter="tar")


def _insert_parts(writer: Member, table: str, parts: list[str], *followers: Member) -> None:
    for part in parts:
        files = {"data": f"{part} from {writer.name}".encode()}
        position = writer.client.insert_part(table, part, files).position
    for follower in followers:
        follower.client.list_tables(min_position=position)


def _drop_member(cluster: Cluster, member: Member) -> None:
    member.terminate()
    cluster.run_cli("member", "drop", member.name, "--yes", *cluster.pool_arguments)


def _write_implicit_part(cluster: Cluster) -> FollowRules:
    follow_rules = {"writer": [], "reader": ["writer"]}
    writer, reader = start_members(cluster, follow_rules, mount=True, gateway=True)
    for name in ("day", "hiding"):
        directory = writer.mount / "events" / name
        (directory / "nested").mkdir(parents=True)
        (directory / "rows").write_text(f"{name} from the mount")
        (directory / "nested/rows").write_text("nested")
        descriptor = os.open(directory, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
    gateway = writer.make_gateway_client()
    gateway.put_object(Bucket="events", Key="hiding/other", Body=b"from the gateway")
    gateway.put_object(Bucket="events", Key="hiding/", Metadata={"owner": "etl"})
    _insert_parts(writer, "other", ["p1"], reader)
    return follow_rules


def _write_dropped_replica(cluster: Cluster) -> FollowRules:
    follow_rules = {"writer": [], "spare": ["writer"], "reader": ["writer"], "leaf": ["spare"]}
    writer, spare, reader, leaf = start_members(cluster, follow_rules)
    _insert_parts(writer, "dropped", ["p1", "p2"])
    _insert_parts(writer, "merged", ["p1", "p2", "p3"])
    _insert_parts(writer, "intact", ["p1"], spare, reader, leaf)
    spare.client.drop_part("dropped", "p1")
    merged = spare.client.insert_part("merged", "p12", {"data": b"merged"}, replace=["p1", "p2"])
    leaf.client.list_tables(min_position=merged.position)
    return follow_rules


def _write_unfollowed_replica(cluster: Cluster) -> FollowRules:
    writer, spare = start_members(cluster, {"writer": [], "spare": ["writer"]})
    for table in ("trimmed", "logged"):
        _insert_parts(writer, table, ["p1"], spare)
    cluster.run_cli("follow", "remove", "writer", "--server", spare.url)
    key = "heads/" + spare.client.drop_part("trimmed", "p1").partition("-")[0]

    def is_log_trimmed() -> bool:
        cluster.run_cli("gc", *cluster.pool_arguments)
        head = json.loads(cluster.run_cli("inspect", key, *cluster.pool_arguments).stdout)
        return not head["content"]["log"]

    wait_until(is_log_trimmed, "the log of member=spare is trimmed")
    spare.client.drop_part("logged", "p1")
    return {"writer": [], "spare": []}


def _write_dropped_writer(cluster: Cluster) -> FollowRules:
    writer_names = ["collected", "gone", "recreated", "survivor"]
    follow_rules: FollowRules = {name: [] for name in writer_names}
    follow_rules |= {"reader": writer_names, "behind": ["gone"]}
    collected, gone, recreated, survivor, reader, behind = start_members(cluster, follow_rules)
    _insert_parts(collected, "of_collected", ["p1"], reader)
    reader.terminate()
    reader.restart()
    _drop_member(cluster, collected)

    def is_unregistered() -> bool:
        cluster.run_cli("gc", *cluster.pool_arguments)
        return "collected" not in cluster.run_cli("member", "ls", *cluster.pool_arguments).stdout

    wait_until(is_unregistered, "the registration of member=collected is removed")
    _insert_parts(gone, "of_gone", ["p1", "p2"])
    _insert_parts(gone, "yielded", ["both", "only_gone"], reader, behind)
    _insert_parts(survivor, "yielded", ["both"], reader)
    _insert_parts(recreated, "superseded", ["both", "only_first"], reader)
    behind.terminate()
    gone.client.drop_part("of_gone", "p1")
    _insert_parts(gone, "of_gone", ["p3"])
    _insert_parts(gone, "late", ["p1"], reader)
    _drop_member(cluster, gone)
    _drop_member(cluster, recreated)
    recreated.restart(empty_disk=True)
    result = recreated.client.insert_part("superseded", "both", {"data": b"second namespace"})
    reader.client.list_tables(min_position=result.position)
    reader.client.create_snapshot("after_drops")
    return {name: rules for name, rules in follow_rules.items() if name not in writer_names[:2]}


def _write_unfinished_drops(cluster: Cluster) -> FollowRules:
    follow_rules: FollowRules = {"keyed": [], "old": [], "new": [], "interrupted": []}
    keyed, old, new, interrupted = start_members(cluster, follow_rules)
    reader = cluster.start_member(
        "reader",
        follow=["old", "new", "interrupted"],
        arguments=["--no-gc", "--snapshot-interval=2s", "--snapshot-retention=1h"],
    )
    keyed.client.insert_part("keyed", "p1", {"data": b"keyed"}, idempotency_key="key")
    _drop_member(cluster, keyed)
    _insert_parts(old, "yielded", ["both"], reader)
    _drop_member(cluster, old)
    _insert_parts(new, "yielded", ["both"], reader)
    _insert_parts(interrupted, "of_interrupted", ["p1"], reader)
    interrupted.terminate()
    with cluster.emulator.inject_fault(
        "throttle", key_prefix=f"{POOL_PREFIX}/pool/state", operations=["put"]
    ):
        cluster.run_cli("member", "drop", "interrupted", *cluster.pool_arguments, check=False)
    interrupted.restart(empty_disk=True)
    reader.terminate()
    reader.command = [entry for entry in reader.command if "--snapshot-" not in str(entry)]
    reader.restart()
    for snapshot in reader.client.list_snapshots()[:-1]:
        reader.client.delete_snapshot(snapshot.name)
    return {"new": [], "interrupted": [], "reader": ["old", "new", "interrupted"]}


def _write_promotions(cluster: Cluster) -> FollowRules:
    follow_rules = {"a": [], "b": ["a"], "c": [], "d": [], "reader": ["a", "c"]}
    a, b, c, d, reader = start_members(cluster, follow_rules)
    for table in ("moved", "returned", "kept", "shared", "chained"):
        _insert_parts(a, table, ["p1"], b)
    _insert_parts(c, "shared", ["p2"])
    _insert_parts(c, "of_c", ["p1"], reader)
    reader.client.create_snapshot("before_promotions")
    b.client.promote("a", table="moved*")
    _insert_parts(b, "moved", ["p2"])
    _insert_parts(b, "moved_later", ["p1"], a, reader)
    b.client.promote("a", table="chained")
    _insert_parts(b, "chained", ["p2"])
    d.client.promote("b", table="chained")
    _insert_parts(d, "chained", ["p3"], a, b, reader)
    d.client.promote("a", table="returned")
    _insert_parts(d, "returned", ["p2"])
    cluster.run_cli("promote", "--from", "d", "--failback", "--server", a.url)
    _insert_parts(a, "returned", ["p3"], b, d, reader)
    c.terminate()
    d.client.promote("c", table="of_*")
    _insert_parts(d, "of_c", ["p2"], reader)
    return follow_rules


def _write_failover(cluster: Cluster) -> FollowRules:
    follow_rules = {"old": [], "new": ["old"], "reader": ["old"], "behind": ["old"]}
    old, new, reader, behind = start_members(cluster, follow_rules)
    _insert_parts(old, "events", ["p1", "p2"], new, reader, behind)
    behind.terminate()
    old.client.insert_part("events", "p3", {"data": b"keyed"}, idempotency_key="fixture-key")
    old.kill()
    new.client.promote("old")
    new.client.drop_part("events", "p1")
    _insert_parts(new, "events", ["p4"])
    _insert_parts(new, "created_later", ["p1"], reader)
    return follow_rules


def _write_unaccepted_handover(cluster: Cluster) -> FollowRules:
    follow_rules = {"old": [], "new": [], "reader": ["old"]}
    old, new, reader = start_members(cluster, follow_rules)
    _insert_parts(old, "kept", ["p1"])
    _insert_parts(old, "events", ["p1", "p2"], reader)
    cluster.emulator.add_fault(
        "throttle", access_key="new", operations=["put"], key_prefix=f"{POOL_PREFIX}/heads/"
    )

    def try_handover() -> bool:
        with suppress(TransientError):
            new.make_client(retry_timeout=0, request_timeout=1).promote("old", table="events")
        return old.client.get_table_access("events").writer == "new"

    wait_until(try_handover, "member=old has committed the handover")
    new.kill()
    cluster.emulator.clear_faults()
    return follow_rules


def _write_backup(cluster: Cluster) -> FollowRules:
    follow_rules = _write_backup_source(cluster)
    cluster.pool_arguments = ["--pool", f"s3://{BUCKET}/backup", "--endpoint", cluster.store.url]
    return follow_rules


def _write_backup_source(cluster: Cluster) -> FollowRules:
    follow_rules = _write_promotions(cluster)
    cluster.run_cli("backup", *cluster.pool_arguments, "--to", f"s3://{BUCKET}/backup")
    return follow_rules


def _run_statements(server: Server, *statements: str) -> None:
    for statement in statements:
        server.run_query(statement)


def _create_table(server: Server, table: str, ids: list[int], clause: str = "") -> None:
    server.run_query(f"CREATE TABLE {table} {clause} {_MERGE_TREE} PARTITION BY id")
    _run_statements(server, *[f"INSERT INTO {table} VALUES ({row_id})" for row_id in ids])


def _wait_for_ids(server: Server, ids_by_table: dict[str, list[int] | None]) -> None:
    wait_until(
        lambda: {table: read_ids(server, table) for table in ids_by_table} == ids_by_table,
        f"{server} shows {ids_by_table}",
    )


def _describe_fleet(
    fleet: Fleet, follow_rules: FollowRules, ids: dict[str, dict[str, list[int] | None]]
) -> dict[str, Any]:
    for server in fleet.servers:
        _wait_for_ids(server, ids.get(server.name, {}))
    return {"follow_rules": {name: follow_rules[name] for name in ids}, "ids": ids}


def _write_two_writers(fleet: Fleet) -> dict[str, Any]:
    follow_rules = {"a": [], "b": [], "reader": ["a", "b"]}
    a, b, _ = fleet.start_servers(follow_rules)
    for server, ids in ((a, [1, 2]), (b, [2, 3])):
        server.run_query("CREATE DATABASE d")
        _create_table(server, "d.both", ids)
        _create_table(server, "d.same_uuid", ids, _UUID_CLAUSE)
        _create_table(server, f"d.of_{server.name}", ids)
    return _describe_fleet(
        fleet,
        follow_rules,
        {
            "a": {"d.both": [1, 2], "d.same_uuid": [1, 2], "d.of_a": [1, 2]},
            "b": {"d.both": [2, 3], "d.same_uuid": [2, 3], "d.of_b": [2, 3]},
            "reader": {"d.of_a": [1, 2], "d.of_b": [2, 3], "d.both": None},
        },
    )


def _write_local_database(fleet: Fleet) -> dict[str, Any]:
    follow_rules = {"writer": [], "reader": ["writer"]}
    writer, reader = fleet.start_servers(follow_rules)
    writer.run_query("CREATE DATABASE d")
    _create_table(writer, "d.source", [1])
    _wait_for_ids(reader, {"d.source": [1]})
    for server in (writer, reader):
        server.run_query("CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'")
        _create_table(server, "local.plain", [5])
        _run_statements(
            server,
            "CREATE TABLE local.log (id UInt64) ENGINE = TinyLog",
            "INSERT INTO local.log VALUES (6)",
            "CREATE MATERIALIZED VIEW local.view ENGINE = MergeTree ORDER BY id"
            " AS SELECT id FROM d.source",
            "CREATE DATABASE volatile ENGINE = Memory",
        )
    writer.run_query("INSERT INTO d.source VALUES (2)")
    common_ids: dict[str, Any] = {"d.source": [1, 2], "local.plain": [5], "local.log": [6]}
    return _describe_fleet(
        fleet,
        follow_rules,
        {"writer": common_ids | {"local.view": [2]}, "reader": common_ids | {"local.view": []}},
    )


def _write_dropped_server(fleet: Fleet) -> dict[str, Any]:
    follow_rules: FollowRules = {"gone": [], "recreated": [], "survivor": []}
    follow_rules = follow_rules | {"reader": list(follow_rules)}
    gone, recreated, survivor, reader = fleet.start_servers(follow_rules)
    for server in (gone, recreated, survivor):
        server.run_query("CREATE DATABASE d")
    _create_table(gone, "d.of_gone", [1, 2])
    _create_table(gone, "d.yielded", [1, 2])
    _create_table(recreated, "d.superseded", [1, 2])
    _wait_for_ids(reader, {f"d.{table}": [1, 2] for table in ("of_gone", "yielded", "superseded")})
    for server in (gone, recreated):
        server.kill()
        _drop_member(fleet.cluster, server.member)
    recreated.restart_with_member(empty_disk=True)
    recreated.run_query("CREATE DATABASE d")
    _create_table(recreated, "d.superseded", [2, 3])
    _create_table(survivor, "d.yielded", [2, 3])
    return _describe_fleet(
        fleet,
        follow_rules,
        {
            "recreated": {"d.superseded": [2, 3]},
            "survivor": {"d.yielded": [2, 3]},
            "reader": {"d.of_gone": [1, 2], "d.yielded": [2, 3], "d.superseded": [2, 3]},
        },
    )


def _write_recreated_server(fleet: Fleet) -> dict[str, Any]:
    follow_rules = {"writer": [], "spare": ["writer"], "reader": ["writer"]}
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    (reader,) = fleet.start_servers(
        {"reader": ["writer"]}, arguments=["--snapshot-interval=2s", "--snapshot-retention=1h"]
    )
    for ids in ([1, 2], [3]):
        if ids == [3]:
            writer.kill()
            _drop_member(fleet.cluster, writer.member)
            writer.restart_with_member(empty_disk=True)
        writer.run_query("CREATE DATABASE d")
        _create_table(writer, "d.same_uuid", ids, _UUID_CLAUSE)
        _create_table(writer, "d.promoted", ids)
        for server in (spare, reader):
            _wait_for_ids(server, {"d.promoted": ids})
    spare.member.client.promote("writer", table="d.promoted")
    spare.run_query("INSERT INTO d.promoted VALUES (4)")
    _wait_for_ids(reader, {"d.promoted": [3, 4]})
    client = reader.member.client
    snapshot_count = len(client.list_snapshots())
    wait_until(lambda: len(client.list_snapshots()) > snapshot_count + 1, "a later snapshot")
    return _describe_fleet(
        fleet, follow_rules, {name: {"d.promoted": [3, 4]} for name in follow_rules}
    )


def _write_promoted_servers(fleet: Fleet) -> dict[str, Any]:
    follow_rules = {"a": [], "b": ["a"], "reader": ["a"]}
    a, b, _ = fleet.start_servers(follow_rules)
    a.run_query("CREATE DATABASE d")
    for table in ("d.returned", "d.moved", "d.old_name"):
        _create_table(a, table, [1])
    a.run_query(
        "CREATE MATERIALIZED VIEW d.view ENGINE = MergeTree ORDER BY id"
        " AS SELECT id FROM d.returned"
    )
    b.member.client.promote("a")
    _run_statements(b, "INSERT INTO d.returned VALUES (2)", "RENAME TABLE d.old_name TO d.renamed")
    _create_table(b, "d.of_b", [1])
    fleet.cluster.run_cli("promote", "--from", "b", "--failback", "--server", a.member.url)
    a.run_query("INSERT INTO d.returned VALUES (3)")
    b.member.client.promote("a", table="d.moved")
    _run_statements(b, "INSERT INTO d.moved VALUES (2)", "RENAME TABLE d.moved TO d.moved_renamed")
    ids: dict[str, Any] = {
        "d.returned": [1, 2, 3],
        "d.view": [2, 3],
        "d.renamed": [1],
        "d.of_b": [1],
        "d.moved_renamed": [1, 2],
    }
    return _describe_fleet(fleet, follow_rules, dict.fromkeys(follow_rules, ids))


_MEMBER_SCENARIOS: dict[str, Callable[[Cluster], FollowRules]] = {
    "implicit_part": _write_implicit_part,
    "dropped_replica": _write_dropped_replica,
    "unfollowed_replica": _write_unfollowed_replica,
    "dropped_writer": _write_dropped_writer,
    "unfinished_drops": _write_unfinished_drops,
    "promotions": _write_promotions,
    "failover": _write_failover,
    "unaccepted_handover": _write_unaccepted_handover,
    "backup": _write_backup,
    "backup_source": _write_backup_source,
}
_CLICKHOUSE_SCENARIOS: dict[str, Callable[[Fleet], dict[str, Any]]] = {
    "two_writers": _write_two_writers,
    "local_database": _write_local_database,
    "dropped_server": _write_dropped_server,
    "recreated_server": _write_recreated_server,
    "promoted_servers": _write_promoted_servers,
}


def _write_member_fixture(cluster: Cluster, scenario: str, output_directory: Path) -> object:
    follow_rules = _MEMBER_SCENARIOS[scenario](cluster)
    map_in_parallel(Member.terminate, [member for member in cluster.members if member.is_running()])
    archive_objects(cluster, output_directory / "objects.tar.xz")
    if scenario == "backup_source":
        cluster.pool_arguments[1] = f"s3://{BUCKET}/backup"
        (output_directory / "backup").mkdir(exist_ok=True)
        archive_objects(cluster, output_directory / "backup/objects.tar.xz")
    with Cluster(cluster.directory / "copy", initialize=False) as copy:
        restore_objects(copy, output_directory, POOL_PREFIX)
        members = start_members(copy, follow_rules)
        for _ in members:  # Each restart catches up by one more level of followers.
            map_in_parallel(Member.terminate, members)
            map_in_parallel(Member.restart, members)
        return {
            "follow_rules": follow_rules,
            "tables": {member.name: read_tables(member.client) for member in members},
            "snapshots": {
                member.name: {
                    snapshot.name: read_tables(member.client, snapshot.name)
                    for snapshot in member.client.list_snapshots()
                }
                for member in members
            },
        }


def _write_clickhouse_fixture(cluster: Cluster, scenario: str, output_directory: Path) -> object:
    with Fleet(cluster) as fleet:
        expected = _CLICKHOUSE_SCENARIOS[scenario](fleet)
        map_in_parallel(Server.stop_with_member, fleet.servers)
        archive_objects(cluster, output_directory / "objects.tar.xz")
        for server in fleet.servers if scenario == "local_database" else []:
            with tarfile.open(output_directory / f"{server.name}.tar.xz", "w:xz") as archive:
                archive.add(server.directory / "state", "state")
    return expected


def main() -> None:
    scenario, output_directory = sys.argv[1], Path(sys.argv[2])
    output_directory.mkdir(parents=True, exist_ok=True)
    write = _write_member_fixture if scenario in _MEMBER_SCENARIOS else _write_clickhouse_fixture
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), lease_ttl="10s", gc_grace="1s") as cluster,
    ):
        description = json.dumps(write(cluster, scenario, output_directory), indent=1)
        (output_directory / "expected.json").write_text(description + "\n")


if __name__ == "__main__":
    main()
