"""A Log table that two writers have with one UUID does not prevent their follower's failover."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import wait_until

CREATE_LOG_TABLE = (
    "CREATE TABLE conflicted UUID '11111111-1111-4111-8111-111111111111' (id UInt64)"
    " ENGINE = Log SETTINGS disk = 'blobpool'"
)


def test_conflicted_log_table_does_not_prevent_a_failover(fleet):
    writer, other = fleet.start_servers({"writer": [], "other": []})
    for index, server in enumerate((writer, other)):
        run_statements(server, CREATE_LOG_TABLE, f"INSERT INTO conflicted VALUES ({index})")
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    [spare] = fleet.start_servers(
        {"spare": ["other"]}, arguments=["--takeover-timeout=4s", "--failover-for=writer"]
    )
    wait_for_rows(spare, "SELECT id FROM d.t", [[1]])
    wait_until(
        lambda: any(
            part.is_conflicted for part in spare.member.client.list_parts("default.conflicted")
        ),
        "the spare has the files of both writers",
    )
    # The conflict precedes the spare's start, and a successor must have loaded every visible table.
    writer.member.wait_for_successor()
    writer.member.kill()
    writer.kill()

    wait_until(lambda: spare.member.is_ready("write=d.t"), "the spare is the writer of d.t")
    spare.run_query("INSERT INTO d.t VALUES (2)")
    assert list_ids(spare, "t") == [1, 2]
