"""ATTACH and MOVE PARTITION end in time in an outage, and take effect as a whole or not at all."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from clickhouse_checks import find_error, run_statements, wait_for_recovery, wait_for_rows
from clickhouse_outages import interrupt_commit, refuse_commits, start_servers_without_witness
from clickhouse_tables import create_tables
from harness import wait_until

# The outage lasts this long only if the statement waits for its end.
REPLY_TIMEOUT = 40
COUNTS = "SELECT (SELECT count() FROM d.t), (SELECT count() FROM d.u)"
VALUES = "SELECT (SELECT value FROM d.t FINAL), (SELECT value FROM d.u FINAL)"
# By command: the results of COUNTS before and after it, and that of VALUES after it.
COMMANDS = {
    "ATTACH PARTITION ()": ([0, 0], [3, 0], [3, None]),
    "MOVE PARTITION () TO TABLE d.u": ([3, 0], [0, 3], [None, 3]),
}


def prepare_tables(fleet, command):
    writer, reader = start_servers_without_witness(fleet, {"writer": [], "reader": ["writer"]})
    create_tables(writer)
    for name in "tu":
        writer.run_query(
            f"CREATE TABLE d.{name} (id UInt64, value UInt8) ENGINE = ReplacingMergeTree"
            " ORDER BY id SETTINGS max_bytes_to_merge_at_max_space_in_pool = 0"
        )
    run_statements(writer, *[f"INSERT INTO d.t VALUES (1, {value})" for value in (1, 2, 3)])
    if command.startswith("ATTACH"):
        writer.run_query("ALTER TABLE d.t DETACH PARTITION ()")
    wait_for_rows(reader, COUNTS, [COMMANDS[command][0]])
    return writer, reader


def wait_for_reloads(writer):
    """The agent polls for tables in doubt, so at first only the mount knows them."""

    def can_list_tables():
        try:
            for directory in writer.mount_directory.glob(".clickhouse/store/*/*"):
                list(directory.iterdir())
        except OSError:
            return False
        return True

    wait_for_recovery(writer)
    wait_until(can_list_tables, "no table is in doubt")
    wait_until(
        lambda: all(writer.member.is_ready(f"write=d.{name}") for name in "tu"),
        "both tables are writable",
    )


@pytest.mark.parametrize("command", COMMANDS)
def test_statement_fails_in_time_and_count_shows_no_part_of_it(fleet, command):
    writer, reader = prepare_tables(fleet, command)
    old_counts, new_counts, _ = COMMANDS[command]
    statement = f"ALTER TABLE d.t {command}"
    with interrupt_commit(fleet, writer, statement) as reply:
        assert reply.exception(REPLY_TIMEOUT)
        assert writer.run_query(COUNTS, timeout=REPLY_TIMEOUT) == [old_counts]
    wait_for_reloads(writer)
    assert writer.run_query(COUNTS) == [old_counts]
    writer.run_query(statement)
    for server in (writer, reader):
        wait_for_rows(server, COUNTS, [new_counts])


@pytest.mark.parametrize("ending", ["recovery", "crash", "promotion"])
@pytest.mark.parametrize("command", COMMANDS)
def test_statement_is_durable_after_its_first_commit(fleet, command, ending):
    writer, reader = prepare_tables(fleet, command)
    old_counts, new_counts, new_values = COMMANDS[command]
    # The probe and the first commit pass, unless a lease renewal or a cleanup precedes them.
    with ThreadPoolExecutor() as executor:
        while True:
            with refuse_commits(fleet, writer, probe_count=2):
                reply = executor.submit(writer.run_query, f"ALTER TABLE d.t {command}")
                assert wait([reply], REPLY_TIMEOUT).done
                if not reply.exception():
                    assert writer.run_query(COUNTS) == [new_counts]
                    assert reader.run_query(COUNTS) == [old_counts]
                    if ending != "recovery":
                        writer.member.kill()
                        writer.kill()
                    break
            wait_for_reloads(writer)
    if ending == "crash":
        writer.restart_with_member(empty_disk=True)
    if ending == "promotion":
        fleet.cluster.run_cli("promote", "--server", reader.member.url, "--from", "writer")
    for server in [reader] if ending == "promotion" else [writer, reader]:
        wait_for_rows(server, COUNTS, [new_counts])
        wait_for_rows(server, VALUES, [new_values])


def list_pending_names(fleet, command):
    """Returns the staging names of the refs that the first commit of `command` leaves."""
    writer, _ = prepare_tables(fleet, command)
    while True:
        # The probe and the first commit pass, unless a lease renewal or a cleanup precedes them.
        with refuse_commits(fleet, writer, probe_count=2):
            if not find_error(writer, f"ALTER TABLE d.t {command}"):
                return [
                    part.name
                    for table in ("d.t", "d.u")
                    for part in writer.member.client.list_parts(table)
                    if part.name.startswith("tmp_")
                ]
        wait_for_reloads(writer)


def test_earlier_release_could_publish_a_pending_move(fleet):
    names = list_pending_names(fleet, "MOVE PARTITION () TO TABLE d.u")
    assert all(name.startswith(("tmp_insert_", "tmp_merge_")) for name in names)
    assert {name.split("_")[1] for name in names} == {"insert", "merge"}
