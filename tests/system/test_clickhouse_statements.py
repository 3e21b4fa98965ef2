"""Each statement has the same effect on a writer and its reader as on a local disk."""

from pathlib import Path

import pytest

from clickhouse_checks import (
    count_detached_parts,
    run_statements,
    summarize_server,
    wait_for_rows,
    wait_for_summary,
)
from harness import map_in_parallel
from harness.clickhouse import ClickHouse
from mount_support import get_metric
from pool_checks import count_blob_uploads

SCRIPT_PATHS = sorted(Path(__file__).with_name("clickhouse").glob("statements/*.sql"))


@pytest.mark.fleet
@pytest.mark.parametrize("script_path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_has_the_same_effects_as_on_a_local_disk(fleet, tmp_path, script_path):
    # The other tests also install the profile in users.d, which must affect only speed.
    [writer], [reader] = fleet.start_writers_and_readers(
        1, 1, configuration_directories=["config.d"]
    )
    with ClickHouse(tmp_path / "reference") as reference:
        for statement in script_path.read_text().removesuffix(";\n").split(";\n"):
            print(statement)
            # Statements that share a line are compared only after the last.
            statements = statement.split("; ") if statement.startswith("SYSTEM") else [statement]
            run_statements(reference, *statements)
            run_statements(writer, *statements)
            expected = summarize_server(reference)
            assert summarize_server(writer) == expected
            wait_for_summary(reader, expected)
        detached_part_count = count_detached_parts(reference)

    wait_for_rows(reader, "SELECT name FROM system.tables WHERE database = '.blobpool'", [])
    assert "clickhouse_table_not_current" not in reader.member.read_log()

    def replace_disk(server):
        server.stop_with_member()
        server.restart_with_member(empty_disk=True)

    map_in_parallel(replace_disk, [writer, reader])
    assert summarize_server(writer) == expected
    assert count_detached_parts(writer) == detached_part_count
    wait_for_summary(reader, expected)
    assert count_blob_uploads(fleet.cluster, reader.member) == 0


@pytest.mark.fleet
def test_large_insert_uploads_each_byte_once_and_its_scan_uses_no_thread_pool(fleet):
    [server] = fleet.start_servers({"writer": []}, arguments=["--no-gc"])
    run_statements(
        server,
        "CREATE DATABASE d",
        "CREATE TABLE d.t (a UInt64, b UInt64, c UInt64) ORDER BY ()",
        "INSERT INTO d.t SELECT rand64(1), rand64(2), rand64(3) FROM numbers(500000)",
    )
    part_size = server.fetch_value("SELECT bytes_on_disk FROM system.parts")
    assert part_size <= get_metric(server.member, "written_bytes_total") < part_size + 100_000
    server.run_query("SELECT * APPLY sum FROM d.t")
    assert not server.run_query("SELECT * FROM system.events WHERE event LIKE 'ThreadPoolReader%'")
