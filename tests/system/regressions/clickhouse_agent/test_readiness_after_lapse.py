"""/readyz?read counts the time in which the member received no changes."""

import time

from clickhouse_checks import wait_for_rows
from harness import map_in_parallel, wait_until

TABLE_COUNT = 20
MAX_LAG_SECONDS = 5
COUNT_ROWS = "SELECT count() FROM merge('default', '^t_')"


def test_reader_is_ready_only_once_it_has_the_inserts_of_its_lapse(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    tables = [f"t_{index}" for index in range(TABLE_COUNT)]
    map_in_parallel(
        writer.run_query,
        [f"CREATE TABLE {table} ORDER BY id AS SELECT 0 AS id" for table in tables],
    )
    wait_for_rows(reader, COUNT_ROWS, [[TABLE_COUNT]])
    emulator, access_key = fleet.cluster.emulator, reader.member.access_key
    with emulator.inject_fault("throttle", access_key=access_key):
        wait_until(lambda: not reader.member.is_ready(), "the reader's lease has lapsed")
        # Unlike a part, a definition needs a reload.
        map_in_parallel(writer.run_query, [f"INSERT INTO {table} VALUES (1)" for table in tables])
        map_in_parallel(
            writer.run_query, [f"ALTER TABLE {table} ADD COLUMN value UInt8" for table in tables]
        )
        # Only older changes count for readiness.
        time.sleep(MAX_LAG_SECONDS + 1)
    wait_until(lambda: reader.member.is_ready("read"), "the reader is ready", interval=0.005)
    assert reader.fetch_value(COUNT_ROWS) == 2 * TABLE_COUNT
