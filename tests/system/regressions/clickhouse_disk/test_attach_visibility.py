"""A query on the writer sees all parts of an ATTACH PARTITION, or none."""

from clickhouse_checks import run_statements
from clickhouse_tables import MERGE_TREE, repeat_in_background
from harness import wait_until
from known_bugs import xfail_known_race

PART_COUNT = 100


def test_writer_counts_all_rows_of_a_running_attach_or_none(fleet):
    [writer] = fleet.start_servers({"writer": []})
    run_statements(
        writer,
        f"CREATE TABLE t {MERGE_TREE} SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0",
        f"INSERT INTO t SELECT number FROM numbers({PART_COUNT})"
        " SETTINGS max_block_size = 1, min_insert_block_size_rows = 1",
    )
    query = "SELECT count() FROM t"

    def is_attach_atomic():
        writer.run_query("ALTER TABLE t DETACH PARTITION ()")
        row_counts = set()
        with repeat_in_background(lambda: row_counts.add(writer.fetch_value(query))):
            wait_until(lambda: row_counts, "the first query has returned")
            writer.run_query("ALTER TABLE t ATTACH PARTITION ()")
        assert writer.fetch_value(query) == PART_COUNT
        return row_counts <= {0, PART_COUNT}

    xfail_known_race("writer_shows_partial_attach", is_attach_atomic, max_attempt_count=50)
