"""A materialized view that is created during a promotion stays with its source and its target."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from clickhouse_checks import find_error, wait_for_recovery
from clickhouse_tables import create_tables
from harness import POOL_PREFIX, wait_until
from pool_objects import get_head_key
from promotion_support import try_query

CREATE_VIEW = "CREATE MATERIALIZED VIEW d.view TO d.target AS SELECT id FROM d.source"
INSERT_ROW = "INSERT INTO d.source VALUES (1)"
# Above the timeouts of the handover's two queries, and below the mount's timeout in an outage.
THROTTLE_SECONDS = 6


def start_servers(start_fleet):
    fleet = start_fleet(lease_ttl="60s", gc_grace="10m")
    old, new = fleet.start_servers({"old": [], "new": []})
    create_tables(old, "source", "target")
    return fleet.cluster, old, new


def promote_table(cluster, new, table):
    arguments = ("--from", "old", "--table", table, "--server", new.member.url)
    return cluster.run_cli("promote", *arguments, check=False)


def throttle_writes(cluster, key):
    return cluster.emulator.inject_fault(
        "throttle", access_key="old", operations=["put"], key_prefix=key
    )


def wait_for_fault(cluster):
    wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "a PUT is throttled")


def create_view_after_promotion_plan(cluster, old, new, table):
    """Returns the result of `promote`, which waits while `old` cannot read the catalog."""
    rule = {"access_key": "old", "operations": ["get"], "key_prefix": f"{POOL_PREFIX}/pool/catalog"}
    with ThreadPoolExecutor() as executor, cluster.emulator.inject_fault("throttle", **rule):
        promotion = executor.submit(promote_table, cluster, new, table)
        wait_for_fault(cluster)
        old.run_query(CREATE_VIEW)
    return promotion.result()


def test_insert_reaches_a_view_whose_commit_overlaps_the_promotion(start_fleet):
    cluster, old, new = start_servers(start_fleet)
    with ThreadPoolExecutor() as executor, throttle_writes(cluster, get_head_key(cluster, "old")):
        creation = executor.submit(find_error, old, CREATE_VIEW)
        wait_for_fault(cluster)
        promotion = executor.submit(promote_table, cluster, new, "d.source")
        with suppress(TimeoutError):
            wait_until(promotion.done, "the promotion has ended", timeout=THROTTLE_SECONDS)
    wait_for_recovery(old)
    is_acknowledged = not creation.result() and not find_error(new, INSERT_ROW)
    results = [try_query(server, "SELECT id FROM d.target") for server in (old, new)]
    assert not is_acknowledged or [[1]] in results


def test_source_accepts_inserts_if_the_target_of_its_new_view_is_promoted(start_fleet):
    cluster, old, new = start_servers(start_fleet)
    create_view_after_promotion_plan(cluster, old, new, "d.target")
    errors = [find_error(server, INSERT_ROW) for server in (old, new)]
    assert None in errors


def test_promotion_succeeds_if_its_table_gets_a_pooled_view(start_fleet):
    cluster, old, new = start_servers(start_fleet)
    result = create_view_after_promotion_plan(cluster, old, new, "d.source")
    assert result.returncode == 0, result.stderr
