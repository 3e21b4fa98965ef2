"""A promotion attaches only the local views that the agent has detached."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables
from known_bugs import xfail_known_bug


def test_promotion_keeps_a_local_view_that_a_user_has_detached(fleet):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    create_tables(writer, "source")
    wait_for_rows(reader, "SELECT id FROM d.source", [])
    run_statements(
        reader,
        "CREATE DATABASE local ENGINE = Atomic SETTINGS disk = 'default'",
        "CREATE MATERIALIZED VIEW local.view ENGINE = Memory AS SELECT id FROM d.source",
    )
    wait_for_rows(reader, "EXISTS local.view", [[0]])
    # The agent can detach the view between the two statements.
    wait_for_rows(reader, "ATTACH TABLE local.view; DETACH VIEW local.view", [])
    reader.member.client.promote("writer")
    wait_for_rows(reader, "INSERT INTO d.source VALUES (1)", [])

    is_attached = reader.fetch_value("EXISTS local.view")
    with xfail_known_bug("promotion_undoes_plain_detach", is_race=True):
        assert not is_attached
