"""A member is not promoted while its ClickHouse has the tables of another mount."""

import pytest

from blobpool import ConflictError
from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from promotion_support import start_server_pair


def test_promotion_is_refused_if_clickhouse_has_tables_of_another_mount(fleet):
    writer, reader = start_server_pair(fleet)
    create_tables(writer, "t")
    wait_for_rows(reader, "SELECT id FROM d.t", [])
    # The end of a mount kills ClickHouse, so a second member provides the new mount.
    spare = fleet.create_server("spare", follow=["db1"]).member
    url = reader.member.command[reader.member.command.index("--clickhouse-url") + 1]
    spare.command[spare.command.index("--clickhouse-url") + 1] = url
    spare.restart()
    with pytest.raises(ConflictError, match="restart ClickHouse"):
        spare.client.promote("db1")
    assert not spare.is_ready("read")
    writer.run_query("INSERT INTO d.t VALUES (1)")
