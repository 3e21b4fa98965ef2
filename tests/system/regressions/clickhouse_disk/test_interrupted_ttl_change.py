"""An ALTER that adds a table's first TTL commits its mutation together with its definition."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.clickhouse import ClickHouseError

TTL = "TTL day + INTERVAL 1 DAY"


@pytest.mark.parametrize("change", [f"MODIFY {TTL} WHERE id = 0", f"MODIFY COLUMN value {TTL}"])
def test_mutations_run_after_a_kill_in_the_alter_that_adds_a_ttl(fleet, change):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE TABLE t (id UInt8, value UInt8, day Date) ORDER BY id")
    writer.run_query("INSERT INTO t VALUES (1, 1, '2020-01-01'), (2, 2, '2020-01-01')")
    with pytest.raises(ClickHouseError, match="no TTL set"):
        writer.run_query("ALTER TABLE t MATERIALIZE TTL")

    def has_committed_mutation():
        parts = writer.member.client.list_parts("default.t")
        return any(part.name.startswith("mutation_") for part in parts)

    rule = {"operations": ["conditional_put"], "delay_seconds": 0.4}
    with ThreadPoolExecutor() as executor, fleet.cluster.emulator.inject_fault("stall", **rule):
        executor.submit(writer.run_query, f"ALTER TABLE t {change}")
        wait_until(has_committed_mutation, "the mutation is committed", interval=0.01)
        writer.member.kill()
        writer.kill()
    writer.restart_with_member()

    writer.run_query("ALTER TABLE t DELETE WHERE id = 1 SETTINGS mutations_sync = 1")
    assert writer.run_query("SELECT id FROM t") == [[2]]
    assert "TTL" in writer.fetch_value("SHOW CREATE TABLE t")
