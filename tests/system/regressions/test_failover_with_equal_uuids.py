"""A Log table that two writers have with one UUID does not prevent their follower's failover."""

from clickhouse_checks import run_statements, wait_for_rows
from clickhouse_tables import create_tables, list_ids
from harness import map_in_parallel, wait_until
from harness.clickhouse_fleet import Server

CREATE_LOG_TABLE = (
    "CREATE TABLE conflicted UUID '11111111-1111-4111-8111-111111111111' (id UInt64)"
    " ENGINE = Log SETTINGS disk = 'blobpool'"
)


def test_conflicted_log_table_does_not_prevent_a_failover(fleet):
    writer, other = fleet.create_server("writer"), fleet.create_server("other")
    spare = fleet.create_server(
        "spare", follow=["other"], arguments=["--takeover-timeout=4s", "--failover-for=writer"]
    )
    map_in_parallel(Server.restart_with_member, [writer, other, spare])
    create_tables(writer, "t")
    run_statements(
        writer, "INSERT INTO d.t VALUES (1)", CREATE_LOG_TABLE, "INSERT INTO conflicted VALUES (10)"
    )
    query = "SELECT id FROM conflicted ORDER BY id"
    wait_for_rows(spare, query, [[10]])
    writer.member.wait_for_successor()
    run_statements(other, CREATE_LOG_TABLE, "INSERT INTO conflicted VALUES (20)")
    wait_until(
        lambda: any(
            part.is_conflicted for part in spare.member.client.list_parts("default.conflicted")
        ),
        "the spare has the files of both writers",
    )
    wait_until(lambda: not spare.member.is_ready("read"), "the agent reports the conflict")
    writer.member.kill()
    writer.kill()

    wait_until(lambda: spare.member.is_ready("write=d.t"), "the spare is the writer of d.t")
    spare.run_query("INSERT INTO d.t VALUES (2)")
    assert list_ids(spare, "t") == [1, 2]
