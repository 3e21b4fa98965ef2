"""A member is not promoted while its ClickHouse has the tables of another mount."""

from pathlib import Path

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from known_bugs import xfail_known_bug
from promotion_support import start_server_pair
from raw_api import send_request


def start_writer_and_stale_spare(fleet):
    writer, reader = start_server_pair(fleet)
    create_tables(writer, "t")
    wait_for_rows(reader, "SELECT id FROM d.t", [])
    # The end of a mount kills ClickHouse, so a second member provides the new mount.
    spare = fleet.create_server("spare", follow=["db1"]).member
    url = reader.member.command[reader.member.command.index("--clickhouse-url") + 1]
    spare.command[spare.command.index("--clickhouse-url") + 1] = url
    spare.restart()
    return writer, spare


def test_promotion_is_refused_if_clickhouse_has_tables_of_another_mount(fleet):
    writer, spare = start_writer_and_stale_spare(fleet)
    with pytest.raises(ConflictError, match="restart ClickHouse"):
        spare.client.promote("db1")
    assert not spare.is_ready("read")
    writer.run_query("INSERT INTO d.t VALUES (1)")


def test_promotion_is_refused_after_another_program_has_listed_the_mount(fleet):
    _, spare = start_writer_and_stale_spare(fleet)
    directory = Path(spare.command[spare.command.index("--mount") + 1]) / ".clickhouse/metadata"
    directory.mkdir(parents=True, exist_ok=True)
    list(directory.iterdir())
    reply = send_request(spare, "POST", "/v1/promotions", {"from": "db1", "dry_run": True})
    with xfail_known_bug("listing_hides_stale_server"):
        assert reply.status == 409
