"""A part that is larger than the state disk of its table's new writer."""

from clickhouse_checks import run_statements, wait_for_rows
from small_disk import DISK_SIZE, mount_small_disk

ROW_COUNT = DISK_SIZE // 6


def test_promoted_reader_deletes_a_row_of_a_part_above_its_disk_size(cluster, fleet):
    [writer] = fleet.start_servers({"db1": []})
    spare = fleet.create_server("db2", follow=["db1"])
    with mount_small_disk(spare.member.state_directory):
        spare.restart_with_member()
        run_statements(
            writer,
            "CREATE DATABASE d",
            "CREATE TABLE d.t (id UInt64, value UInt64) ENGINE = MergeTree ORDER BY id",
            f"INSERT INTO d.t SELECT number, cityHash64(number) FROM numbers({ROW_COUNT})",
            "OPTIMIZE TABLE d.t FINAL",
        )
        assert writer.fetch_value("SELECT max(bytes_on_disk) FROM system.parts") > DISK_SIZE
        wait_for_rows(spare, "SELECT count() FROM d.t", [[ROW_COUNT]])
        cluster.run_cli("promote", "--from", "db1", "--server", spare.member.url, timeout=90)
        spare.run_query("DELETE FROM d.t WHERE id = 5")
        assert spare.fetch_value("SELECT count() FROM d.t") == ROW_COUNT - 1
