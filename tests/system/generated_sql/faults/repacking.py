"""Makes the repacker move a part, and the collector delete blobs, while clients read that part."""

from generated_sql.faults.context import FaultContext
from generated_sql.metrics import fetch_counter
from generated_sql.operations.context import Context
from generated_sql.operations.inserts import make_insert
from generated_sql.outcomes import Guarantee
from generated_sql.rows import UNPADDED_ROW_COUNT
from harness import BLOB_PREFIX


def repack_part(context: FaultContext) -> None:
    """A mutation that clears the largest column links only a fraction of the part's blob."""
    [group] = [group for group in context.groups if "padding" in group.definition.features]
    member = context.get_server(group.writer).member

    def count_blob_deletes() -> int:
        return int(context.cluster.emulator.get_statistics(BLOB_PREFIX)["requests"]["DELETE"])

    context.record_event(f"leave a sparse blob in {group.main}")
    initial_bytes = fetch_counter(member, "repacked_bytes")
    insert_context = Context(group, context.generator, group.main, group.twin, (0,))
    statement, changes = make_insert(insert_context, 2 * UNPADDED_ROW_COUNT)
    group.apply_once([statement], changes, Guarantee.ATOMIC)
    group.try_statement(f"ALTER TABLE {group.main} UPDATE padding = '' WHERE 1")
    context.deployment.wait_until(
        "not_reclaimed",
        lambda: fetch_counter(member, "repacked_bytes") == initial_bytes and "no part is repacked",
    )
    context.record_event("a part has been repacked")
    initial_count = count_blob_deletes()
    context.deployment.wait_until(
        "not_reclaimed", lambda: count_blob_deletes() == initial_count and "no blob is deleted"
    )
