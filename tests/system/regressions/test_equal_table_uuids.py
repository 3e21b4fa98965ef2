"""A follower does not mix the tables of two writers."""

from contextlib import suppress

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE
from harness import wait_until
from known_bugs import xfail_known_bug


def test_follower_hides_a_name_of_two_writers_with_one_uuid(fleet):
    *writers, reader = fleet.start_servers({"a": [], "b": [], "reader": ["a", "b"]})
    for index, writer in enumerate(writers):
        run_statements(
            writer,
            f"CREATE TABLE t UUID '11111111-1111-4111-8111-111111111111' {MERGE_TREE}"
            " PARTITION BY id",
            f"INSERT INTO t VALUES ({index})",
            f"CREATE TABLE marker_{index} {MERGE_TREE}",
        )
        wait_for_rows(reader, f"EXISTS marker_{index}", [[1]])
    query = "SELECT id FROM t"
    with suppress(TimeoutError):
        wait_until(lambda: find_error(reader, query), "the table is hidden", timeout=10)
    with xfail_known_bug("equal_uuids_mix_tables"):
        assert find_error(reader, query)
