"""A promotion creates the database that a user has dropped on the new writer."""

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables


def test_promotion_succeeds_after_the_drop_of_a_shared_database(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    create_tables(spare, "own")
    spare.run_query("DROP DATABASE d")
    # The bug needs the promotion to precede the agent's next audit.
    arguments = ("--server", spare.member.url, "--from", "writer", "--retry-timeout", "1s")
    result = fleet.cluster.run_cli("promote", *arguments, check=False)
    assert result.returncode == 0, result.stderr
