"""Format version 2 had a local table's definition under its name, which other members followed."""

from clickhouse_checks import wait_for_rows
from clickhouse_tables import MERGE_TREE, list_ids
from harness import wait_until
from pool_checks import restore_fixture

# The fixture has no local disk, without which its Log table accepts no INSERT.
TABLES = ["memory", "merge_tree"]


def test_local_tables_stay_attached_and_release_their_names(start_fleet):
    fleet = start_fleet(initialize=False)
    restore_fixture(fleet.cluster, "v2_local_tables")
    # While `b` is stopped, `a` still follows its definitions of the same names.
    for name, rules in ("a", ["b"]), ("b", []):
        # The agent then sees the definitions before the commit that moves them.
        with fleet.cluster.emulator.inject_fault("stall", delay_seconds=0.3, operations=["put"]):
            [server] = fleet.start_servers({name: rules})
            wait_for_rows(server, "SELECT id FROM d.pooled", [[1]])
        wait_until(lambda server=server: server.member.is_ready("read"), "the server is ready")
        assert server.run_query("EXISTS d.log") == [[1]]
        for table in TABLES:
            server.run_query(f"INSERT INTO d.{table} VALUES (1)")
            assert list_ids(server, table) == [1]

    assert [list_ids(server, "memory") for server in fleet.servers] == [[1], [1]]

    def list_shared_tables():
        tables = fleet.servers[0].member.client.list_tables()
        return [table.name for table in tables if table.name.startswith("d.")]

    wait_until(lambda: list_shared_tables() == ["d.pooled"], "the definitions have moved")
    for server in fleet.servers:
        server.restart_with_member()
        assert list_ids(server, "merge_tree") == [1]
    [third] = fleet.start_servers({"third": []})
    third.run_query("CREATE DATABASE d")
    third.run_query(f"CREATE TABLE d.memory {MERGE_TREE}")
