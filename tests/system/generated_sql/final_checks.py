"""The checks of the servers and of the pool after the clients have stopped."""

import os
import shutil
from functools import partial

from generated_sql.clients import fetch_answer, list_servers, list_sources
from generated_sql.deployment import MAX_RECOVERY_SECONDS, WRITERS, Deployment
from generated_sql.faults.context import FaultContext
from generated_sql.history import ViolationError
from generated_sql.table_group import TableGroup
from harness import BLOB_PREFIX, map_in_parallel
from harness.clickhouse import ClickHouse

RECLAMATION_TIMEOUT_SECONDS = 60
# The definitions and the probe tables remain, in blobs that may have held small parts too.
MAX_REMAINING_BLOB_BYTES = 256 * 1024
# CHECK TABLE reports this of a rebuilt projection on a local disk too.
_SPURIOUS_DAMAGE = "Unexpected file columns_substreams.txt"


def find_difference(group: TableGroup) -> str | None:
    """Describes a table or view of `group` that differs from the model on some server."""
    for server in list_servers(group):
        for table, source in list_sources(group, server) + [
            (name, name) for name in group.former_tables
        ]:
            answer, expected = fetch_answer(group, server, table, source), group.get_state(table)
            expected = {key: value for key, value in expected.items() if answer.covers_key(key)}
            for key in sorted(expected.keys() | answer.state.keys()):
                if answer.state.get(key) != expected.get(key):
                    actual = answer.state.get(key)
                    return f"{key} is {actual or 'absent'}, expected={expected.get(key)}\n{answer}"
    return None


def wait_until_current(deployment: Deployment, groups: list[TableGroup]) -> None:
    deployment.wait_until(
        "not_current",
        lambda: next(filter(None, map(find_difference, groups)), None),
        MAX_RECOVERY_SECONDS,
    )


def check_contended_name(deployment: Deployment) -> None:
    """Both writers create one name at once. One succeeds, and every server shows its table."""
    table = "default.contended"

    def try_create(server: str) -> bool:
        statement = f"CREATE TABLE {table} ORDER BY () AS SELECT '{server}' AS writer"
        return deployment.send_statement(server, statement, "Code:") is not None

    results = map_in_parallel(try_create, WRITERS)
    creators = [name for name, is_created in zip(WRITERS, results, strict=True) if is_created]
    if len(creators) != 1:
        raise ViolationError("contended_name", f"{table} has {creators=}, expected one")

    def find_other_rows() -> str | None:
        for server in deployment.servers:
            rows = deployment.send_statement(server, f"SELECT writer FROM {table}", "Code:")
            if rows != [creators]:
                return f"{server} has {rows=} in {table}, but {creators=}"
        return None

    deployment.wait_until("contended_name", find_other_rows, MAX_RECOVERY_SECONDS)


def check_parts(deployment: Deployment, groups: list[TableGroup]) -> None:
    """No part is detached or damaged, and each frozen part exists."""
    for server in deployment.servers:
        query = "SELECT database, table, name FROM system.detached_parts"
        if parts := deployment.send_statement(server, query):
            raise ViolationError("detached_part", f"{server} has parts={parts}")
    for group in groups:
        for table in [group.main, group.twin] if group.definition.is_merge_tree else []:
            query = f"CHECK TABLE {table} SETTINGS check_query_single_value_result = 0"
            for part, is_intact, message in deployment.send_statement(group.writer, query):
                if not is_intact and _SPURIOUS_DAMAGE not in message:
                    raise ViolationError("damaged_part", f"{table} part={part}: {message[:300]}")
        for server, path in group.frozen_parts:
            if not (path / "checksums.txt").exists():
                raise ViolationError("lost_frozen_part", f"{server} lacks path={path}")


def find_orphaned_file(server: ClickHouse) -> str | None:
    """Describes a data file on a local disk of `server` that belongs to no table or FREEZE."""
    owners = {"shadow"} | {uuid for [uuid] in server.run_query("SELECT uuid FROM system.tables")}
    for directory, _, names in os.walk(server.directory):
        if any(name.endswith(".bin") for name in names) and owners.isdisjoint(directory.split("/")):
            return f"directory={directory} belongs to no table"
    return None


def check_reclamation(context: FaultContext) -> None:
    """Drops the tables. Their parts must leave every member, every disk and the bucket."""
    deployment, cluster = context.deployment, context.cluster
    for group in context.groups:
        # A crash in CREATE OR REPLACE leaves a table with a temporary name.
        query = (
            "SELECT database || '.' || name FROM system.tables"
            " WHERE startsWith(name, '_tmp_replace') AND data_paths[1] LIKE '%/.clickhouse/%'"
        )
        temporary_tables = [name for [name] in deployment.send_statement(group.writer, query)]
        for table in reversed(group.list_tables() + temporary_tables):
            statement = f"DROP TABLE {table} SYNC SETTINGS check_table_dependencies = 0"
            deployment.send_statement(group.writer, statement)
    for name in WRITERS:
        for backup in context.get_server(name).mount_directory.glob(".clickhouse/shadow/g*"):
            shutil.rmtree(backup)

    def find_remaining_data() -> str | None:
        stored_bytes = cluster.emulator.get_statistics(BLOB_PREFIX)["stored_bytes"]
        if stored_bytes <= MAX_REMAINING_BLOB_BYTES:
            return None
        tables = {
            f"{member.name}:{table.name}": table.bytes
            for member in cluster.members
            for table in member.client.list_tables()
            if table.bytes > 1024
        }
        return f"blobs have stored_bytes={stored_bytes}, and the members have tables={tables}"

    deployment.wait_until("not_reclaimed", find_remaining_data, RECLAMATION_TIMEOUT_SECONDS)
    for name in WRITERS:
        find_file = partial(find_orphaned_file, context.get_server(name))
        deployment.wait_until("not_reclaimed", find_file, RECLAMATION_TIMEOUT_SECONDS)
