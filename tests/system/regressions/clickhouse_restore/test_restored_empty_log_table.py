"""A Log table that a restore has emptied keeps its directory."""


def test_exchanged_log_tables_accept_inserts_after_a_restore(fleet):
    (writer,) = fleet.start_servers({"writer": []})
    writer.run_query("CREATE DATABASE d")
    for table in "ab":
        writer.run_query(
            f"CREATE TABLE d.{table} (id UInt32) ENGINE = Log SETTINGS disk = 'blobpool'"
        )
    fleet.cluster.run_cli("snapshot", "create", "saved", "--server", writer.member.url)
    for table in "ab":
        writer.run_query(f"INSERT INTO d.{table} VALUES (1)")
    writer.run_query("EXCHANGE TABLES d.a AND d.b")
    fleet.cluster.run_cli("snapshot", "restore", "saved", "--server", writer.member.url)
    for table in "ab":
        writer.run_query(f"INSERT INTO d.{table} VALUES (2)")
        assert writer.run_query(f"SELECT id FROM d.{table}") == [[2]]
