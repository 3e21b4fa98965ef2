"""Usage: scenario_fixture.py SCENARIO OUTPUT_DIRECTORY

Writes a small pool with one history of members, which every later version must open.
OUTPUT_DIRECTORY gets objects.tar.xz, with the pool's objects, and expected.json, with each
member's follow rules and what it shows in a restored copy. See tests/fixtures/README.md.
"""

import json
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


def _create_table(server: Server, table: str, ids: list[int]) -> None:
    server.run_query(f"CREATE TABLE {table} {_MERGE_TREE} PARTITION BY id")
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
    "promotions": _write_promotions,
    "failover": _write_failover,
    "unaccepted_handover": _write_unaccepted_handover,
    "backup": _write_backup,
    "backup_source": _write_backup_source,
}
_CLICKHOUSE_SCENARIOS: dict[str, Callable[[Fleet], dict[str, Any]]] = {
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
