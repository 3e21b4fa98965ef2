"""A restore with `to_table` adds no parts that ClickHouse omits beside a dropped writer's."""

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables


def test_to_table_of_a_dropped_writer_requires_a_promotion(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    client = spare.member.client
    query = "SELECT id FROM d.t"
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(spare, query, [[1]])
    client.create_snapshot("saved")
    writer.run_query("TRUNCATE TABLE d.t")
    wait_for_rows(spare, query, [])
    writer.stop_with_member()
    fleet.cluster.run_cli("member", "drop", "writer", "--server", spare.member.url)

    message = ""
    try:
        client.restore_snapshot("saved", table="d.t", to_table="d.t")
    except ConflictError as error:
        message = error.message
    assert "promote --from writer" in message
