"""A restore completes although ClickHouse never publishes a committed insert."""

import shutil
import subprocess
from pathlib import Path

from clickhouse_tables import create_tables, list_ids
from harness import wait_until


def test_restore_does_not_wait_for_the_rename_of_a_committed_insert(fleet):
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    writer.member.client.create_snapshot("s")
    part = Path(writer.fetch_value("SELECT path FROM system.parts WHERE table = 't'"))
    staging_directory = part.with_name("tmp_insert_all_9_9_0")
    staging_directory.mkdir()
    for path in part.iterdir():
        shutil.copyfile(path, staging_directory / path.name)
    subprocess.run(["sync", staging_directory], check=True)
    assert staging_directory.name in [part.name for part in writer.member.client.list_parts("d.t")]
    wait_until(lambda: writer.member.is_ready("read"), "the agent is connected")
    writer.member.client.restore_snapshot("s", table="d.t")
    assert list_ids(writer, "t") == [1]
