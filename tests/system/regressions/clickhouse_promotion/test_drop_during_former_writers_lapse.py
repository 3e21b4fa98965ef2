"""A former writer unloads the tables that the new writer has dropped during its lapse."""

from clickhouse_checks import find_error, run_statements, wait_for_rows
from clickhouse_tables import MERGE_TREE, create_tables, list_ids

VIEW_DEFINITION = "TO d.target AS SELECT id FROM d.source"


def start_mutual_followers(fleet):
    writer, spare = fleet.start_servers({"writer": ["spare"], "spare": ["writer"]})
    create_tables(writer, "marker")
    spare.run_query(f"CREATE TABLE default.own {MERGE_TREE}")
    wait_for_rows(writer, "SELECT count() FROM default.own", [[0]])
    return writer, spare


def run_between_promotion_and_failback(fleet, writer, spare, *statements):
    """Runs `statements` on `spare`, while `writer` has no lease."""
    with fleet.cluster.emulator.inject_fault("throttle", access_key=writer.member.access_key):
        # `writer` cannot log the relink of this part, so its remount reloads its state.
        spare.run_query("INSERT INTO default.own VALUES (1)")
        fleet.cluster.run_cli("promote", "--server", spare.member.url, "--from", "writer")
        run_statements(spare, *statements, "INSERT INTO d.marker VALUES (1)")
    wait_for_rows(writer, "SELECT id FROM d.marker", [[1]])
    fleet.cluster.run_cli("promote", "--server", writer.member.url, "--from", "spare", "--failback")


def test_insert_into_a_recreated_table_is_durable_after_the_failback(fleet):
    writer, spare = start_mutual_followers(fleet)
    create_tables(writer, "t")
    run_between_promotion_and_failback(fleet, writer, spare, "DROP TABLE d.t")
    run_statements(
        writer, f"CREATE TABLE IF NOT EXISTS d.t {MERGE_TREE}", "INSERT INTO d.t VALUES (1)"
    )
    writer.stop_with_member()
    writer.restart_with_member()
    assert find_error(writer, "SELECT id FROM d.t") is None
    assert list_ids(writer, "t") == [1]


def test_dropped_view_does_not_run_after_the_failback(fleet):
    writer, spare = start_mutual_followers(fleet)
    create_tables(writer, "source", "target")
    writer.run_query(f"CREATE MATERIALIZED VIEW d.old_view {VIEW_DEFINITION}")
    statements = ["DROP TABLE d.old_view", f"CREATE MATERIALIZED VIEW d.new_view {VIEW_DEFINITION}"]
    run_between_promotion_and_failback(fleet, writer, spare, *statements)
    writer.run_query("INSERT INTO d.source VALUES (1)")
    assert list_ids(writer, "target") == [1]
