"""A promotion gives no permanent error to the new writer's own CREATE TABLE."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from clickhouse_checks import find_error
from clickhouse_tables import MERGE_TREE, create_tables
from promotion_support import start_server_pair


def test_create_table_gets_no_permanent_error_during_a_promotion(fleet):
    old, new = start_server_pair(fleet)
    create_tables(old, "t")
    indexes, errors = itertools.count(), []
    with (
        ThreadPoolExecutor() as executor,
        fleet.cluster.emulator.inject_fault("stall", delay_seconds=0.3, operations=["put"]),
    ):
        promotion = executor.submit(new.member.client.promote, old.name)
        while not promotion.done():
            errors.append(find_error(new, f"CREATE TABLE own_{next(indexes)} {MERGE_TREE}"))
    promotion.result()
    assert not [error for error in errors if "Read-only file system" in (error or "")]
