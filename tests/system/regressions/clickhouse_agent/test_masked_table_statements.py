"""A statement does not take a mask or a placeholder for its table."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from agent_proxy import start_proxied_server
from clickhouse_checks import find_error, run_statements, wait_for_rows
from harness import wait_until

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


@pytest.mark.parametrize("table", ["own.t", "default.events"])
def test_backup_before_the_agent_connects_waits_for_the_table(fleet, proxy, tmp_path, table):
    server = proxy.server
    fleet.servers[0].run_query("CREATE TABLE default.events ORDER BY id AS SELECT 1 AS id")
    wait_for_rows(server, "SELECT id FROM default.events", [[1]])
    statement = f"BACKUP TABLE {table} TO File('{tmp_path}/backup')"
    age_query = "SELECT count() FROM system.processes WHERE query_kind = 'Backup' AND elapsed > 1"
    with ThreadPoolExecutor() as executor:
        with proxy.intercept_statements("", "delay"):
            server.restart_with_member()
            assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
            backup = executor.submit(find_error, server, statement)
            wait_until(lambda: backup.done() or server.fetch_value(age_query), "the BACKUP runs")
            assert not backup.done()
        if backup.result():
            wait_for_rows(server, f"SELECT count() FROM {table}", [[1]])
            server.run_query(statement)
    [definition] = (tmp_path / "backup/metadata").glob("*/*.sql")
    assert "not loaded yet" not in definition.read_text()
    assert list((tmp_path / "backup/data").glob("*/*/*"))


@pytest.mark.parametrize("statement", ["ALL TABLES FROM own", "TABLES FROM own LIKE 't'"])
def test_truncate_of_all_tables_empties_a_masked_table_or_fails(proxy, statement):
    error = run_on_masked_table(proxy, f"TRUNCATE {statement}")
    assert proxy.server.fetch_value(COUNT_QUERY) == (1 if error else 0)


def test_masked_table_is_loaded_at_the_table_limit(proxy):
    server = proxy.server
    server.write_configuration(
        "limit", "<clickhouse><max_table_num_to_throw>2</max_table_num_to_throw></clickhouse>"
    )
    server.restart_with_member()
    wait_for_rows(server, COUNT_QUERY, [[1]])


def test_table_that_looks_up_the_target_of_a_masked_view_starts(proxy):
    server = proxy.server
    run_statements(
        server,
        "CREATE TABLE own.target (id UInt64) ORDER BY id",
        "CREATE MATERIALIZED VIEW own.copy TO own.target AS SELECT id FROM own.t",
        "CREATE TABLE own.other (id UInt64, day Date) ORDER BY id"
        " TTL day + 1 DELETE WHERE id IN own.target",
    )
    server.restart_with_member()
    wait_for_rows(server, "SELECT count() FROM own.other", [[0]])
