"""A restore that only the member's next process shows in the mount leaves its table writable."""

from concurrent.futures import ThreadPoolExecutor

import pytest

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
