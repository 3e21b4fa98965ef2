"""ClickHouse loads a part from its image, and a table with few GETs."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import count_detached_parts, wait_for_rows
from harness import BLOB_PREFIX, wait_until
from harness.clickhouse import summarize_table
from mount_support import get_metric

PART_COUNT = 600
COUNT_QUERY = "SELECT count() FROM d.t"


def prepare_server(fleet, role, settings=""):
    """Returns a stopped server with an empty disk, and the summary of its table."""
    [writer] = fleet.start_servers({"writer": []}, arguments=["--no-gc"])
    writer.run_query("CREATE DATABASE d")
    writer.run_query(
        f"CREATE TABLE d.t (id UInt64, text String) PARTITION BY id ORDER BY id {settings}"
    )
    writer.run_query(
        f"INSERT INTO d.t SELECT number, toString(number) FROM numbers({PART_COUNT})",
        settings={"max_partitions_per_insert_block": 0},
    )
    summary = summarize_table(writer, "d.t")
    writer.stop_with_member()
    writer.erase_disk()
    writer.member.erase_disk()
    if role == "writer":
        return writer, summary
    return fleet.create_server("reader", follow=["writer"], arguments=["--no-gc"]), summary


@pytest.mark.parametrize("settings", ["", "SETTINGS min_bytes_for_wide_part = 0"])
@pytest.mark.parametrize("role", ["writer", "reader"])
def test_load_creates_no_nodes_and_shares_its_gets(fleet, role, settings):
    server, summary = prepare_server(fleet, role, settings)
    initial_statistics = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)

    server.restart_with_member()
    parts_query = "SELECT count() FROM system.parts WHERE database = 'd'"
    wait_for_rows(server, parts_query, [[PART_COUNT]])

    statistics = fleet.cluster.emulator.get_statistics(BLOB_PREFIX)
    assert statistics["requests"]["GET"] - initial_statistics["requests"]["GET"] < PART_COUNT / 2
    # A loaded part has over ten nodes. A thread that is paused for seconds loses its image.
    assert get_metric(server.member, "mount_nodes") < 7 * PART_COUNT
    assert summarize_table(server, "d.t") == summary
    assert count_detached_parts(server) == 0


@pytest.mark.parametrize("role", ["writer", "reader"])
def test_load_continues_through_restarts_of_the_member(fleet, role):
    server, summary = prepare_server(fleet, role)
    server.write_configuration(
        "threads",
        "<clickhouse><max_active_parts_loading_thread_pool_size>4"
        "</max_active_parts_loading_thread_pool_size></clickhouse>",
    )
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(server.restart_with_member)
        wait_until(server.is_running, "ClickHouse is starting")
        for _ in range(3):
            wait_until(
                lambda: (
                    get_metric(server.member, "mount_calls_total", call="opendir") > 100
                    or (start.done() and server.member.is_ready("read"))
                ),
                "ClickHouse is loading parts, or has loaded them",
                interval=0.005,
            )
            server.member.restart(keep_mount=True)
        start.result()
    wait_for_rows(server, COUNT_QUERY, [[PART_COUNT]])
    assert summarize_table(server, "d.t") == summary
    assert count_detached_parts(server) == 0
