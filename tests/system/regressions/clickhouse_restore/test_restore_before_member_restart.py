"""A restore that only the member's next process shows in the mount leaves its table writable."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from agent_proxy import start_proxied_server
from clickhouse_checks import wait_for_rows
from clickhouse_outages import HEAD_PREFIX
from clickhouse_tables import create_tables, list_ids
from harness import wait_until


@pytest.mark.parametrize("skip_count", [1, 3])
def test_table_is_writable_after_a_kill_in_the_commit_of_its_restore(fleet, skip_count):
    [writer] = fleet.start_servers({"writer": []})
    emulator = fleet.cluster.emulator
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    writer.member.client.create_snapshot("s")
    writer.run_query("INSERT INTO d.t VALUES (2)")
    rule = {"operations": ["put"], "key_prefix": HEAD_PREFIX, "skip_count": skip_count}
    arguments = ("snapshot", "restore", "s", "--server", writer.member.url)
    with ThreadPoolExecutor() as executor:
        fault_id = emulator.add_fault("stall_reply", delay_seconds=30, max_count=1, **rule)
        restore = executor.submit(fleet.cluster.run_cli, *arguments)
        wait_until(
            lambda: emulator.request_admin("GET", f"faults/{fault_id}")["affected_count"],
            "a head write is applied without a reply",
        )
        writer.member.restart(keep_mount=True)
        restore.result()
    wait_for_rows(writer, "INSERT INTO d.t VALUES (3)", [])
    assert list_ids(writer, "t") == [1, 3]


def test_repeated_restore_waits_until_the_next_process_has_loaded_the_table(fleet):
    with start_proxied_server(fleet, []) as proxy, ThreadPoolExecutor() as executor:
        writer = proxy.server
        create_tables(writer, "t")
        writer.run_query("INSERT INTO d.t VALUES (1)")
        writer.member.client.create_snapshot("s")
        writer.run_query("INSERT INTO d.t VALUES (2)")
        wait_until(lambda: writer.member.is_ready("write=d.t"), "the agent is connected")
        arguments = ("snapshot", "restore", "s", "--server", writer.member.url)
        [[uuid]] = writer.run_query("SELECT uuid FROM system.tables WHERE database = 'd'")
        # The load of the restored table, and the next process's search for pending statements.
        with proxy.intercept_statements(f"ATTACH .*{uuid}|EXCHANGE.* OR .*RENAME", "reject"):
            restore = executor.submit(fleet.cluster.run_cli, *arguments)
            wait_until(proxy.has_intercepted.is_set, "the restore is committed")
            writer.member.restart(keep_mount=True)
            assert not wait([restore], timeout=3).done
        restore.result()
        assert list_ids(writer, "t") == [1]
        writer.run_query("INSERT INTO d.t VALUES (3)")
        assert list_ids(writer, "t") == [1, 3]
