"""Followers, promotions and restores, when a statement of the agent is delayed or rejected."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from agent_proxy import start_proxied_server
from blobpool import OutcomeUnknownError
from clickhouse_checks import find_error, run_statements, wait_for_result, wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until

TIMEOUT_SECONDS = 90
ATTACH_PATTERN = r"ATTACH TABLE (IF NOT EXISTS )?`d`\.`t`"


@pytest.fixture
def proxy(fleet):
    """Its server follows the member "writer"."""
    with start_proxied_server(fleet, ["writer"]) as proxy:
        yield proxy


@pytest.fixture
def writer(fleet, proxy):
    """It and its follower have the table d.other."""
    [writer] = fleet.start_servers({"writer": []})
    create_tables(writer, "other")
    wait_for_rows(proxy.server, "SELECT id FROM d.other", [])
    return writer


def test_follower_drops_a_table_whose_attach_ends_after_a_member_restart(writer, proxy):
    follower = proxy.server
    with proxy.intercept_statements(ATTACH_PATTERN, "delay"):
        create_tables(writer, "t")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        follower.member.kill()
        run_statements(writer, "DROP TABLE d.t SYNC", "INSERT INTO d.other VALUES (1)")
        follower.member.restart(keep_mount=True)
        wait_for_rows(follower, "SELECT id FROM d.other", [[1]])
    assert proxy.has_forwarded.wait(15)
    wait_for_rows(follower, "EXISTS d.t", [[0]])


def test_dictionary_is_attached_after_a_source_whose_first_attach_fails(writer, proxy):
    follower = proxy.server
    follower.member.pause()
    create_tables(writer, "t")
    run_statements(
        writer,
        "INSERT INTO d.t VALUES (1)",
        "CREATE DICTIONARY d.ids (id UInt64) PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE 't'))"
        " LAYOUT(FLAT()) LIFETIME(0)",
    )
    proxy.successful_statements.clear()
    with proxy.intercept_statements(ATTACH_PATTERN, "reject_once"):
        follower.member.resume()
        wait_for_result(lambda: len(proxy.list_attached_names()), 2)
    assert proxy.list_attached_names() == ["t", "ids"]
    wait_for_rows(follower, "SELECT id FROM d.ids", [[1]])


def test_restore_has_an_unknown_outcome_if_clickhouse_exits_after_its_commit(proxy):
    server = proxy.server
    create_tables(server, "t")
    server.run_query("INSERT INTO d.t VALUES (1)")
    server.member.client.create_snapshot("s")
    server.run_query("DROP TABLE d.t SYNC")
    wait_until(lambda: server.member.is_ready("read"), "the agent is connected")
    with (
        server.member.make_client(retry_timeout=0) as client,
        ThreadPoolExecutor() as executor,
        proxy.intercept_statements(ATTACH_PATTERN, "delay"),
    ):
        restore = executor.submit(client.restore_snapshot, "s", table="d.t")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        server.kill()
        with pytest.raises(OutcomeUnknownError):
            restore.result()
    server.restart_with_member()
    wait_for_rows(server, "SELECT id FROM d.t", [[1]])


@pytest.mark.parametrize("is_appending", [False, True])
def test_refreshable_view_is_promoted_after_the_table_that_it_reads(writer, proxy, is_appending):
    follower = proxy.server
    create_tables(writer, "t")
    options = "SETTINGS refresh_retries = 0 APPEND" if is_appending else ""
    run_statements(
        writer,
        f"CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR {options}"
        " TO d.other AS SELECT id FROM merge('d', '^t$')",
        "SYSTEM WAIT VIEW d.view",
    )
    wait_for_rows(follower, "EXISTS d.view", [[1]])
    writer.run_query("INSERT INTO d.t VALUES (1)")
    uuid = writer.fetch_value("SELECT uuid FROM system.tables WHERE name = 't'")
    pattern = f"ATTACH TABLE .*uuid_reservation_{uuid}"
    with ThreadPoolExecutor() as executor, proxy.intercept_statements(pattern, "delay"):
        promotion = executor.submit(follower.member.client.promote, "writer")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        wait([promotion], timeout=2)
        assert follower.run_query("SELECT view FROM system.view_refreshes") == []
    promotion.result()
    if is_appending:
        # A promotion starts no refresh of such a view.
        run_statements(follower, "SYSTEM REFRESH VIEW d.view", "SYSTEM WAIT VIEW d.view")
    wait_for_rows(follower, "SELECT id FROM d.other", [[1]])


def test_replacing_view_without_retries_is_refreshed_after_its_promotion(writer, proxy):
    follower = proxy.server
    create_tables(writer, "t")
    run_statements(
        writer,
        "CREATE MATERIALIZED VIEW d.view REFRESH AFTER 1 YEAR SETTINGS refresh_retries = 0"
        " TO d.other AS SELECT id FROM d.t",
        "SYSTEM WAIT VIEW d.view",
    )
    wait_for_rows(follower, "EXISTS d.view", [[1]])
    writer.run_query("INSERT INTO d.t VALUES (1)")
    with ThreadPoolExecutor() as executor, proxy.intercept_statements("EXCHANGE .*view", "delay"):
        promotion = executor.submit(follower.member.client.promote, "writer")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        wait_for_rows(follower, "SELECT status FROM system.view_refreshes", [["Scheduled"]])
    promotion.result()
    assert find_error(follower, "SYSTEM WAIT VIEW d.view") is None
    assert follower.run_query("SELECT id FROM d.other") == [[1]]


def test_promoted_mutation_reads_the_current_rows_of_a_followed_table(writer, proxy):
    follower = proxy.server
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1), (2)")
    wait_for_rows(follower, "SELECT count() FROM d.t", [[2]])
    with ThreadPoolExecutor() as executor, proxy.intercept_statements("RESTART DISK", "delay"):
        run_statements(
            writer,
            "INSERT INTO d.other VALUES (1)",
            "SYSTEM STOP MERGES d.t",
            "ALTER TABLE d.t DELETE WHERE id IN (SELECT id FROM d.other)"
            " SETTINGS mutations_sync = 0, allow_nondeterministic_mutations = 1",
        )
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        promotion = executor.submit(follower.member.client.promote, "writer", table="d.t")
        if wait([promotion], timeout=5).done:
            wait_for_rows(follower, "SELECT min(is_done) FROM system.mutations", [[1]])
    promotion.result()
    wait_for_rows(follower, "SELECT min(is_done) FROM system.mutations", [[1]])
    assert follower.run_query("SELECT id FROM d.t") == [[2]]


def test_replace_of_a_promoted_table_that_is_not_loaded_yet_has_no_effect(writer, proxy):
    follower = proxy.server
    create_tables(writer, "t")
    writer.run_query("INSERT INTO d.t VALUES (1)")
    wait_for_rows(follower, "SELECT id FROM d.t", [[1]])
    statement = "CREATE OR REPLACE TABLE d.t ORDER BY id AS SELECT 2 AS id"
    with ThreadPoolExecutor() as executor, proxy.intercept_statements("WITH followed", "delay"):
        promotion = executor.submit(follower.member.client.promote, "writer")

        def is_refused_as_not_loaded():
            assert find_error(follower, statement)
            return "has not loaded the current state" in follower.member.read_log()

        wait_until(is_refused_as_not_loaded, "the member writes d.t")
    promotion.result()
    wait_for_rows(follower, "SHOW TABLES FROM d", [["other"], ["t"]])
    assert follower.run_query("SELECT id FROM d.t") == [[1]]
    follower.run_query(statement)
    wait_for_rows(writer, "SELECT id FROM d.t", [[2]])


def test_restore_reloads_a_table_that_a_start_has_loaded_after_its_unload(proxy):
    server = proxy.server
    create_tables(server, "t")
    server.run_query("INSERT INTO d.t VALUES (1)")
    server.member.client.create_snapshot("first")
    server.run_query("INSERT INTO d.t VALUES (2)")
    with ThreadPoolExecutor() as executor, proxy.intercept_statements("DETACH .*swap", "delay"):
        restore = executor.submit(server.member.client.restore_snapshot, "first")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        # The agent does not notice the restart.
        with proxy.intercept_statements(".", "delay"):
            server.restart()
    restore.result()
    assert server.run_query("SELECT id FROM d.t") == [[1]]
    server.run_query("INSERT INTO d.t VALUES (3)")


def test_promotion_succeeds_if_a_client_drops_a_table_that_is_already_writable(writer, proxy):
    follower = proxy.server
    create_tables(writer, "t")
    wait_for_rows(follower, "SELECT id FROM d.t", [])
    with (
        follower.member.make_client(retry_timeout=0) as client,
        ThreadPoolExecutor() as executor,
        proxy.intercept_statements("name = 'other'", "delay"),
    ):
        promotion = executor.submit(client.promote, "writer")
        assert proxy.has_intercepted.wait(TIMEOUT_SECONDS)
        wait_until(lambda: follower.member.is_ready("write=d.t"), "d.t is writable")
        follower.run_query("DROP TABLE d.t SYNC")
    error = promotion.exception()
    # On a slow machine, the delay of d.other can exceed the request's timeout.
    assert error is None or "table=d.other" in str(error)
