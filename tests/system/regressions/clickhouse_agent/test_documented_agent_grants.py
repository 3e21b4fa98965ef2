"""The grants in docs/clickhouse.md suffice for the agent."""

import re

from clickhouse_checks import run_statements, wait_for_rows
from harness import wait_until
from harness.process import ROOT_DIRECTORY


def format_users():
    manual = (ROOT_DIRECTORY / "docs/clickhouse.md").read_text()
    grants = re.findall(r"^(GRANT .*) TO blobpool;$", manual, re.MULTILINE)
    assert grants
    queries = "".join(f"<query>{grant}</query>" for grant in grants)
    return (
        "<clickhouse><users><owner><password/></owner><blobpool><password>secret</password>"
        f"<default_database>default</default_database><grants>{queries}</grants></blobpool>"
        "</users></clickhouse>"
    )


def test_agent_follows_promotes_and_restores_with_the_documented_grants(fleet):
    writer, reader = fleet.create_server("db1"), fleet.create_server("db2", follow=["db1"])
    for server in (writer, reader):
        server.write_configuration("agent", format_users(), "users.d")
        server.write_configuration("query_log", "<clickhouse><query_log/></clickhouse>")
        server.member.environment["BLOBPOOL_CLICKHOUSE_USER"] = "blobpool"
        server.member.environment["BLOBPOOL_CLICKHOUSE_PASSWORD"] = "secret"
        server.restart_with_member()
    run_statements(
        writer,
        "CREATE TABLE source (id UInt64) ORDER BY id",
        "CREATE TABLE target (id UInt64) ORDER BY id",
        "CREATE MATERIALIZED VIEW copy TO target AS SELECT id FROM source",
        "CREATE VIEW report DEFINER = owner SQL SECURITY DEFINER AS SELECT id FROM target",
        "CREATE DICTIONARY ids (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE 'source'))"
        " LAYOUT(HASHED()) LIFETIME(0)",
        "INSERT INTO source VALUES (0), (1)",
        "DELETE FROM target WHERE id = 0",
    )
    wait_for_rows(reader, "SELECT id FROM report", [[1]])
    fleet.cluster.run_cli("promote", "--from", "db1", "--server", reader.member.url)
    assert "CONSTRAINT" not in reader.fetch_value("SHOW CREATE source")
    run_statements(reader, "SYSTEM STOP MERGES target", "SYSTEM STOP TTL MERGES target")
    reader.member.client.create_snapshot("s")
    reader.run_query("INSERT INTO source VALUES (2)")
    wait_for_rows(writer, "SELECT id FROM report ORDER BY id", [[1], [2]])
    fleet.cluster.run_cli(
        "snapshot", "restore", "s", "--table", "default.target", "--server", reader.member.url
    )
    wait_for_rows(writer, "SELECT id FROM report", [[1]])
    wait_until(lambda: writer.member.is_ready("read"), "the former writer is ready")
    logs = [process.read_log() for process in (writer, reader, writer.member, reader.member)]
    assert re.findall(r"necessary to have the grant (.*? ON \S+)", "".join(logs)) == []
