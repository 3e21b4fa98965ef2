"""The new writer drops the temporary table of CREATE OR REPLACE after its member's restart too."""

from clickhouse_checks import wait_for_rows
from clickhouse_tables import create_tables
from harness import wait_until


def test_temporary_table_is_dropped_after_a_restart_of_the_new_writer(fleet):
    old, new = fleet.start_servers({"old": [], "new": ["old"]})
    create_tables(old, "t", "_tmp_replace_0123456789abcdef_suffix")
    new.kill()
    new.member.client.promote(old.name)
    new.restart_with_member()
    wait_for_rows(new, "INSERT INTO d.t VALUES (1)", [])

    def is_dropped():
        return not new.member.client.list_parts("d._tmp_replace_0123456789abcdef_suffix")

    wait_until(is_dropped, "the temporary table is dropped")
