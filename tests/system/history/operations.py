"""Random writes. Each generator returns the change that the model expects, and how to send it."""

import json
import random
import uuid
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from blobpool.tar_stream import TarStream
from history.endpoint import Endpoint, FailedRequestError, NotFoundError, make_part_path
from history.model import OBJECT_PATH, Content, Part, Table, TableState
from history.records import Outcome, Write

# Few enough that all writers insert, drop and revive the same bytes throughout a run.
SHARED_CONTENT_COUNT = 24
MAX_PART_COUNT = 5
OBJECT_KEYS = ("a", "b", "dir/c", "dir/d é")


@dataclass
class TableLog:
    """What the only client of a table knows about it. Readers use it to choose queries."""

    table: Table
    state: TableState = field(default_factory=dict)
    # Every part that a write has named, whatever its outcome.
    named_parts: list[tuple[str, Part]] = field(default_factory=list)
    # (version, position) of each acknowledged write.
    positions: list[tuple[int, str | None]] = field(default_factory=list)
    # The table from which parts are relinked explicitly.
    source: "TableLog | None" = None

    def make_part_name(self) -> str:
        return f"all_{len(self.named_parts)} é"


@dataclass(frozen=True)
class Operation:
    write: Write
    # Makes one attempt, and returns the position if the interface has one.
    send: Callable[[Endpoint], str | None]
    can_be_retried: bool = True


def generate_content(generator: random.Random) -> Content:
    is_shared = generator.random() < 0.4
    seed = generator.randrange(SHARED_CONTENT_COUNT if is_shared else 1 << 62)
    size_generator = random.Random(seed)
    max_size = size_generator.choices([1, 4000, 200_000, 3_000_000], [1, 30, 15, 2])[0]
    return Content(seed, size_generator.randrange(max_size))


def generate_files(generator: random.Random) -> dict[str, Content]:
    paths = generator.sample(["data.bin", "marks.mrk", "count.txt", "p.proj/data.bin"], k=3)
    return {path: generate_content(generator) for path in paths[: generator.randint(1, 3)]}


def _make_sender(
    method: str, path: str, query: Mapping[str, Any] | None = None, body: bytes | None = None
) -> Callable[[Endpoint], str | None]:
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    if method != "DELETE":
        headers["Content-Type"] = "application/x-tar" if method == "PUT" else "application/json"
    return lambda endpoint: endpoint.send_request(method, path, query, headers, body).headers[
        "Blobpool-Position"
    ]


def _make_transaction_sender(*operations: Mapping[str, str]) -> Callable[[Endpoint], str | None]:
    body = json.dumps({"operations": operations}).encode()
    return _make_sender("POST", "/v1/transactions", body=body)


def _make_insert(
    log: TableLog, files: Part, replaced_parts: Sequence[str] = (), base: str | None = None
) -> Operation:
    name, query, part = log.make_part_name(), {"replace": replaced_parts}, files
    if base:
        removed_path, *_ = (path for path in [*log.state[base], "absent"] if path not in files)
        kept_files = {path: file for path, file in log.state[base].items() if path != removed_path}
        query |= {"base": [base], "remove": [removed_path] if removed_path != "absent" else []}
        part = {**kept_files, **files}
    body = b"".join(TarStream({path: file.generate_bytes() for path, file in files.items()}))
    return Operation(
        Write(log.table, "mutation" if base else "insert", {name: part}, tuple(replaced_parts)),
        _make_sender("PUT", make_part_path(log.table.name, name), query, body),
    )


def _make_drop(log: TableLog, name: str) -> Operation:
    sender = _make_sender("DELETE", make_part_path(log.table.name, name))
    return Operation(Write(log.table, "drop", removed_parts=(name,)), sender)


def _make_rename_and_drop(log: TableLog, name: str, dropped_name: str) -> Operation:
    table, new_name = log.table.name, log.make_part_name()
    return Operation(
        Write(log.table, "rename", {new_name: log.state[name]}, (name, dropped_name)),
        _make_transaction_sender(
            {"op": "rename", "table": table, "part": name, "to_table": table, "to_part": new_name},
            {"op": "drop", "table": table, "part": dropped_name},
        ),
        can_be_retried=False,
    )


def generate_api_operation(log: TableLog, generator: random.Random) -> Operation:
    names = generator.sample(sorted(log.state), k=len(log.state))
    files = generate_files(generator)
    if len(names) < 2 or generator.randrange(MAX_PART_COUNT) >= len(names):
        return _make_insert(log, files)
    match generator.choice(["merge", "merge", "mutation", "drop", "rename"]):
        case "merge":
            return _make_insert(log, files, names[: generator.randint(2, len(names))])
        case "mutation":
            return _make_insert(log, {"data.bin": generate_content(generator)}, names[:1], names[0])
        case "drop":
            return _make_drop(log, names[0])
        case _:
            return _make_rename_and_drop(log, names[0], names[1])


def generate_relink_operation(log: TableLog, generator: random.Random) -> Operation | None:
    """Relinks a part that its source is about to drop, or drops one. None if there is no new part."""
    assert log.source is not None
    if len(log.state) >= MAX_PART_COUNT:
        return _make_drop(log, generator.choice(sorted(log.state)))
    source_state = log.source.state
    names = sorted(source_state.keys() - {name for name, _ in log.named_parts})
    if not names:
        return None
    name = generator.choice(names)
    send = _make_transaction_sender(
        {"op": "relink", "source": log.source.table.origin, "table": log.table.name, "part": name}
    )

    def send_relink(endpoint: Endpoint) -> str | None:
        try:
            return send(endpoint)
        except NotFoundError as error:  # The source has dropped the part meanwhile.
            raise FailedRequestError(Outcome.REFUSED, str(error)) from error

    write = Write(log.table, "relink", {name: source_state[name]})
    return Operation(write, send_relink, can_be_retried=False)


def _upload_in_parts(client: Any, data: bytes, **target: str) -> None:
    upload_id = client.create_multipart_upload(**target)["UploadId"]
    try:
        etag = client.upload_part(Body=data, PartNumber=1, UploadId=upload_id, **target)["ETag"]
        parts = {"Parts": [{"ETag": etag, "PartNumber": 1}]}
        client.complete_multipart_upload(MultipartUpload=parts, UploadId=upload_id, **target)
    except client.exceptions.NoSuchUpload as error:  # An upload ends with the member's epoch.
        raise FailedRequestError(Outcome.REFUSED, str(error)) from error


def generate_gateway_operation(log: TableLog, generator: random.Random) -> Operation:
    key, source_key = generator.sample(OBJECT_KEYS, k=2)
    target = {"Bucket": log.table.name, "Key": key}
    content = generate_content(generator)
    calls: dict[str, Callable[[Any], object]] = {
        "put": lambda client: client.put_object(Body=content.generate_bytes(), **target),
        "multipart": lambda client: _upload_in_parts(client, content.generate_bytes(), **target),
        "delete": lambda client: client.delete_object(**target),
        "copy": lambda client: client.copy_object(
            CopySource={"Bucket": log.table.name, "Key": source_key}, **target
        ),
    }
    kind = generator.choices(list(calls), [4, 1, key in log.state, 2 * (source_key in log.state)])[
        0
    ]
    part = log.state[source_key] if kind == "copy" else {OBJECT_PATH: content}

    def send(endpoint: Endpoint) -> None:
        if not log.positions:
            endpoint.call_gateway(lambda client: client.create_bucket(Bucket=log.table.name))
        endpoint.call_gateway(calls[kind])

    return Operation(Write(log.table, kind, {} if kind == "delete" else {key: part}, (key,)), send)
