"""The replica of a dropped materialized view fails no INSERT after a promotion."""

from clickhouse_checks import find_error, wait_for_rows
from clickhouse_tables import create_tables


def test_insert_succeeds_after_a_promotion_that_follows_the_drop_of_a_view(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "source", "target")
    writer.run_query("CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source")
    wait_for_rows(spare, "SELECT count() FROM d.view", [[0]])
    writer.run_query("DROP TABLE d.view")
    spare.member.client.promote("writer")
    assert find_error(spare, "INSERT INTO d.source VALUES (1)") is None
