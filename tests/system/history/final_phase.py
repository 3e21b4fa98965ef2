"""The steps after the workload has stopped: collections, the full read and the reclamation."""

import json
import time
from collections.abc import Mapping

from harness import BLOB_PREFIX, POOL_PREFIX, EmulatorControl, map_in_parallel
from history.client import RecordingClient
from history.endpoint import Endpoint
from history.model import Query, QueryKind
from history.operations import TableLog
from history.records import Outcome
from history.topology import RACE_TABLE_SUFFIX

# A blob that no ref names is deleted by the fourth round, and so is one that a ref names wrongly.
COLLECTION_COUNT = 4
# Three such spans: for the drops to reach every follower and free the blobs, for the members to
# checkpoint and trim their logs, and for the trimmed objects to be deleted. One more is slack.
MAX_RECLAMATION_ROUND_COUNT = 4 * COLLECTION_COUNT
MAX_ATTEMPT_COUNT = 10


def collect_garbage(client: RecordingClient, endpoint: Endpoint) -> None:
    for _ in range(COLLECTION_COUNT):
        client.send_maintenance_request(endpoint, "POST", "/v1/gc")


def read_everything(client: RecordingClient, endpoints: Mapping[str, Endpoint]) -> None:
    """Lists each table through both interfaces, and reads each byte, on each of its replicas."""

    def read(member: str, log: TableLog, query: Query) -> Mapping[str, int] | str | None:
        prefer_gateway = client.generator.random() < 0.25
        for _ in range(MAX_ATTEMPT_COUNT):
            result = client.read(
                endpoints[member], log, query, prefer_gateway=prefer_gateway, is_final=True
            )
            if result.exchange.outcome == Outcome.OK:
                break
            time.sleep(1)
        return result.answer

    def read_table(log: TableLog) -> None:
        for member in client.history.replicas[log.table.origin]:
            read(member, log, Query(QueryKind.OBJECTS))
            names = read(member, log, Query(QueryKind.PARTS)) or ()
            files = {(name, path) for name, part in log.named_parts for path in part}
            for name, path in files:
                if name in names:
                    read(member, log, Query(QueryKind.BYTES, name, path))

    map_in_parallel(read_table, client.logs, thread_count=32)


def _drop_everything(client: RecordingClient, endpoint: Endpoint) -> None:
    """Drops the member's snapshots, and its parts in the tables that it writes."""

    def list_names(path: str, kind: str) -> list[str]:
        document = client.send_maintenance_request(endpoint, "GET", f"{path}/{kind}")
        return [entry["name"] for entry in document[kind]] if document else []

    map_in_parallel(
        lambda name: client.send_maintenance_request(endpoint, "DELETE", f"/v1/snapshots/{name}"),
        list_names("/v1", "snapshots"),
    )
    tables = [log.table.name for log in client.logs if client.get_writer(log) == endpoint.member]
    operations = [
        {"op": "drop", "table": table, "part": part}
        for table in [*tables, endpoint.member + RACE_TABLE_SUFFIX]
        for part in list_names(f"/v1/tables/{table}", "parts")
    ]
    body = json.dumps({"operations": operations}).encode()
    client.send_maintenance_request(endpoint, "POST", "/v1/transactions", body)


def reclaim_everything(
    client: RecordingClient, endpoints: Mapping[str, Endpoint], emulator: EmulatorControl
) -> None:
    """Drops every ref, runs ordinary rounds, and records what remains in the bucket."""
    history, collector = client.history, endpoints["writer-0"]

    def count_objects(directory: str) -> int:
        return int(emulator.get_statistics(f"{POOL_PREFIX}/{directory}/")["object_count"])

    if not (usage := client.send_maintenance_request(collector, "POST", "/v1/du")):
        return
    history.orphaned_byte_count = usage["reclaimable_bytes"]
    map_in_parallel(lambda endpoint: _drop_everything(client, endpoint), endpoints.values())
    for _ in range(MAX_RECLAMATION_ROUND_COUNT):
        client.send_maintenance_request(collector, "POST", "/v1/gc")
        history.reclamation_round_count += 1
        history.remaining_byte_count = emulator.get_statistics(BLOB_PREFIX)["stored_bytes"]
        # Each namespace keeps one summary.
        segment_count = max(0, count_objects("logs") - len(endpoints))
        history.remaining_metadata_object_count = segment_count + count_objects("index")
        has_dropped_blobs = history.remaining_byte_count > history.orphaned_byte_count
        if not has_dropped_blobs and not history.remaining_metadata_object_count:
            break
    if history.remaining_byte_count and history.orphaned_byte_count:
        client.send_maintenance_request(collector, "POST", "/v1/gc?full")
    history.remaining_blob_count = count_objects("blobs")
