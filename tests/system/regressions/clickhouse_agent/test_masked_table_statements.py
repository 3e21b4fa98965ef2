"""A statement does not take the mask of an own table, which is a view, for that table."""

import pytest

from agent_proxy import start_proxied_server
from clickhouse_checks import find_error, run_statements, wait_for_rows
from known_bugs import xfail_known_bug

TIMEOUT_SECONDS = 90
COUNT_QUERY = "SELECT count() FROM own.t"


@pytest.fixture
def proxy(fleet, tmp_path):
    """A start of its server masks own.t, which has one row."""
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query(
        "CREATE TABLE default.pairs (id UInt64, value UInt8) ENGINE = Join(ANY, LEFT, id)"
        " SETTINGS disk = 'blobpool'"
    )
    with start_proxied_server(fleet, ["writer"]) as proxy:
        server = proxy.server
        server.write_configuration(
            "backups",
            f"<clickhouse><backups><allowed_path>{tmp_path}</allowed_path></backups></clickhouse>",
        )
        wait_for_rows(server, "SELECT id FROM default.pairs", [])
        run_statements(
            server,
            "CREATE DATABASE own",
            "CREATE TABLE own.t (id UInt64,"
            " INDEX i joinGet('default.pairs', 'value', id) TYPE minmax) ORDER BY id",
            "INSERT INTO own.t VALUES (1)",
        )
        yield proxy


def run_on_masked_table(proxy, statement):
    """Returns the error of `statement`, or None, once the table is loaded."""
    server = proxy.server
    with proxy.intercept_statements(r"EXCHANGE TABLES `own`", "delay"):
        server.restart_with_member()
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        assert "not loaded yet" in find_error(server, COUNT_QUERY)
        error = find_error(server, statement)
    wait_for_rows(server, "SELECT count() >= 0 FROM own.t", [[1]])
    return error


@pytest.mark.parametrize("subject", ["DATABASE own", "TABLE own.t"])
def test_backup_of_a_masked_table_has_its_rows_or_fails(proxy, tmp_path, subject):
    destination = f"File('{tmp_path}/backup')"
    statement = f"BACKUP {subject} TO {destination}"
    if run_on_masked_table(proxy, statement):
        proxy.server.run_query(statement)
    proxy.server.run_query(f"RESTORE TABLE own.t AS own.restored FROM {destination}")
    assert proxy.server.fetch_value("SELECT count() FROM own.restored") == 1


def test_truncate_of_all_tables_empties_a_masked_table_or_fails(proxy):
    error = run_on_masked_table(proxy, "TRUNCATE ALL TABLES FROM own")
    with xfail_known_bug("truncate_all_tables_skips_masked_table"):
        assert error or proxy.server.fetch_value(COUNT_QUERY) == 0
