"""A pending mutation whose subquery reads its own table does not delay the table's promotion."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables

# It takes an hour, so a promotion that waits for it always times out.
SUBQUERY = (
    "SELECT number + sleepEachRow(1) FROM numbers(3600) WHERE number NOT IN (SELECT id FROM d.t)"
    " SETTINGS max_block_size = 1"
)


def test_promotion_does_not_wait_for_the_subquery_of_a_mutation(fleet):
    writer, spare = fleet.start_servers({"writer": [], "spare": ["writer"]})
    create_tables(writer, "t")
    run_statements(
        writer,
        "INSERT INTO d.t VALUES (1)",
        "SYSTEM STOP MERGES d.t",
        f"ALTER TABLE d.t DELETE WHERE id IN ({SUBQUERY}) SETTINGS mutations_sync = 0",
    )
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    arguments = ("--server", spare.member.url, "--from", "writer", "--retry-timeout", "1s")
    result = fleet.cluster.run_cli("promote", *arguments, check=False)
    assert result.returncode == 0, result.stderr
