"""The steps after the workload has stopped: collections, the full read and the reclamation."""

import json
import time
from collections.abc import Mapping

from harness import map_in_parallel
from history.client import RecordingClient
from history.endpoint import Endpoint
from history.model import Query, QueryKind
from history.operations import TableLog
from history.records import Outcome

# A blob that no ref names is deleted by the fourth round, and so is one that a ref names wrongly.
COLLECTION_COUNT = 4
MAX_ATTEMPT_COUNT = 10


def collect_garbage(client: RecordingClient, endpoint: Endpoint) -> None:
    """The last round is a full one, which finds late uploads and keys that a listing omitted."""
    for path in ["/v1/gc"] * COLLECTION_COUNT + ["/v1/gc?full"]:
        client.send_maintenance_request(endpoint, "POST", path)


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


def drop_everything(client: RecordingClient, endpoint: Endpoint) -> None:
    """Drops the member's snapshots, and its parts in the tables that it has written."""

    def list_names(path: str, kind: str) -> list[str]:
        document = client.send_maintenance_request(endpoint, "GET", f"{path}/{kind}")
        return [entry["name"] for entry in document[kind]] if document else []

    map_in_parallel(
        lambda name: client.send_maintenance_request(endpoint, "DELETE", f"/v1/snapshots/{name}"),
        list_names("/v1", "snapshots"),
    )
    operations = [
        {"op": "drop", "table": log.table.name, "part": part}
        for log in client.logs
        if log.table.origin == endpoint.member
        for part in list_names(f"/v1/tables/{log.table.name}", "parts")
    ]
    body = json.dumps({"operations": operations}).encode()
    client.send_maintenance_request(endpoint, "POST", "/v1/transactions", body)
