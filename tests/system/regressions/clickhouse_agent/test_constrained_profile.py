"""The schema agent works with a user whose profile forbids changes of its limits."""

from clickhouse_checks import wait_for_rows
from harness import wait_until

PROFILE = """<clickhouse><profiles><default>
  <max_rows_to_read>1000000000</max_rows_to_read>
  <constraints><max_rows_to_read><readonly/></max_rows_to_read></constraints>
</default></profiles></clickhouse>"""
CONNECTED_EVENT = "clickhouse_connected"


def test_follower_attaches_tables_under_a_setting_constraint(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE TABLE default.t ORDER BY id AS SELECT 1 AS id")
    reader = fleet.create_server("reader", follow=["writer"])
    reader.write_configuration("limits", PROFILE, "users.d")
    reader.restart_with_member()

    def has_connection_result():
        log = reader.member.read_log()
        return CONNECTED_EVENT in log or "SETTING_CONSTRAINT_VIOLATION" in log

    wait_until(has_connection_result, "ClickHouse has answered the agent")
    assert CONNECTED_EVENT in reader.member.read_log()
    wait_for_rows(reader, "SELECT id FROM default.t", [[1]])
