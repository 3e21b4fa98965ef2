"""A follower shows the parts of a mutation in the order in which the writer has."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import repeat_in_background

PART_COUNT = 40


def test_follower_shows_no_mutated_part_before_an_earlier_one(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    run_statements(
        writer,
        "CREATE TABLE t (id UInt64, value UInt8) ORDER BY id PARTITION BY id",
        f"INSERT INTO t SELECT number, 0 FROM numbers({PART_COUNT})",
    )
    query = "SELECT sumIf(value, id = 0), sumIf(value, id > 0) FROM t"
    wait_for_rows(reader, "SELECT count() FROM t", [[PART_COUNT]])
    states = set()
    with repeat_in_background(*[lambda: states.add(tuple(reader.run_query(query)[0]))] * 3):
        reader.pause()
        try:
            delay = " + ".join(f"sleepEachRow({3 - index / 100})" for index in range(3))
            writer.run_query(
                f"ALTER TABLE t UPDATE value = 1 + if(id = 0, {delay}, 0) WHERE 1"
                " SETTINGS mutations_sync = 0"
            )
            wait_for_rows(writer, "SELECT sumIf(value, id > 0) FROM t", [[PART_COUNT - 1]])
            is_first_part_last = writer.run_query(query) == [[0, PART_COUNT - 1]]
            wait_for_rows(writer, query, [[1, PART_COUNT - 1]])
        finally:
            reader.resume()
        wait_for_rows(reader, query, [[1, PART_COUNT - 1]])
    partial_counts = [
        count for is_mutated, count in states if is_mutated and count < PART_COUNT - 1
    ]
    assert not (is_first_part_last and partial_counts)
