"""Usage: clickhouse_fixture.py OUTPUT_DIRECTORY

Writes a small pool through ClickHouse, which every later version must open. The statements are in
OUTPUT_DIRECTORY/statements.json, by phase. The directory gets objects.tar.xz, with the pool's
objects, and expected.json, with the digests of each server's tables. If its name ends with
_killed, ClickHouse is killed inside a mutation.
"""

import json
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

import urllib3

from format_fixture import archive_objects
from harness import Cluster, map_in_parallel, wait_until
from harness.clickhouse import ClickHouseError, summarize_table
from harness.clickhouse_fleet import Fleet, Server

FOLLOW_RULES = {"db1": ["db2"], "db2": ["db1"], "reader": ["db1", "db2"]}

_ENCRYPTED_DISK = """<clickhouse><storage_configuration><disks><sealed>
  <type>encrypted</type><disk>blobpool</disk><path>sealed/</path><key>0123456789abcdef</key>
</sealed></disks></storage_configuration></clickhouse>"""


def create_servers(fleet: Fleet) -> list[Server]:
    """Returns the servers of FOLLOW_RULES, which are not started."""
    servers = [fleet.create_server(name, follow=rules) for name, rules in FOLLOW_RULES.items()]
    for server in servers:
        server.write_configuration("sealed", _ENCRYPTED_DISK)
    return servers


def _compute_digests(server: Server, tables: list[str]) -> dict[str, list[int]] | None:
    try:
        return {table: summarize_table(server, table) for table in tables}
    except ClickHouseError:
        return None


def _write_pool(fleet: Fleet, script: dict[str, list[str]]) -> object:
    def run_phase(server: Server, phase: str) -> None:
        for statement in script[phase]:
            server.run_query(statement)

    db1, db2, reader = servers = create_servers(fleet)
    for server in servers:
        server.restart_with_member()
    run_phase(db1, "db1_before_snapshot")
    fleet.cluster.run_cli("snapshot", "create", "nightly", "--server", db1.member.url)
    snapshot_digests = _compute_digests(db1, script["tables_in_snapshot"])
    fleet.cluster.run_cli(
        "promote", "--from", "db1", "--table", "shop.customers", "--server", db2.member.url
    )
    db2.restart()
    run_phase(db2, "db2_after_promotion")
    run_phase(db1, "db1_after_snapshot")

    def find_common_digests() -> dict[str, list[int]] | None:
        first, *others = (_compute_digests(server, script["shared_tables"]) for server in servers)
        return first if all(digests == first for digests in others) else None

    expected = {
        "shared_tables": wait_until(find_common_digests, "the servers agree"),
        "tables_of_db1": _compute_digests(db1, script["tables_of_db1"]),
        "tables_in_snapshot": snapshot_digests,
    }
    reader.stop_with_member()
    db2.stop_with_member()
    # The kill leaves an acknowledged insert under its staging name.
    run_phase(db1, "db1_before_kill")
    db1.member.kill()
    return expected


def _write_killed_pool(fleet: Fleet, script: dict[str, list[str]]) -> object:
    """Kills db1 during the first commit of a mutation that its statements have left stopped."""
    db1, db2, _ = create_servers(fleet)
    map_in_parallel(Server.restart_with_member, [db1, db2])
    expected = {}
    for server in (db2, db1):
        for statement in script[server.name]:
            server.run_query(statement)
        key = f"tables_of_{server.name}"
        expected[key] = _compute_digests(server, script[key])
        wait_until(partial(_compute_digests, db1, script[key]), f"db1 has {key}")

    def has_pending_commit() -> bool:
        metrics = urllib3.request("GET", f"{db1.member.url}/metrics").data
        return b"\nblobpool_mount_pending_transactions 0\n" not in metrics

    with fleet.cluster.emulator.inject_fault(
        "stall", operations=["conditional_put"], delay_seconds=2
    ):
        db1.run_query("SYSTEM START MERGES")
        wait_until(has_pending_commit, "the mutation commits a part")
        db1.send_signal(signal.SIGSTOP)
    wait_until(lambda: not has_pending_commit(), "the commit has ended")
    db2.stop_with_member()
    db1.member.kill()
    return expected


def main() -> None:
    output_directory = Path(sys.argv[1])
    script = json.loads((output_directory / "statements.json").read_text())
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), lease_ttl="10s", gc_grace="1s") as cluster,
        Fleet(cluster) as fleet,
    ):
        write_pool = (
            _write_killed_pool if output_directory.name.endswith("_killed") else _write_pool
        )
        description = json.dumps(write_pool(fleet, script), indent=2)
        archive_objects(cluster, output_directory / "objects.tar.xz")
        (output_directory / "expected.json").write_text(description + "\n")


if __name__ == "__main__":
    main()
