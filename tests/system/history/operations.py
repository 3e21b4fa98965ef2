"""Random writes. Each generator returns the change that the model expects, and its request."""

import json
import random
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from blobpool.tar_stream import TarStream
from history.endpoint import (
    NOT_WRITER_PATTERN,
    Endpoint,
    FailedRequestError,
    NotFoundError,
    make_part_path,
)
from history.model import OBJECT_PATH, Content, Part, Table, TableState
from history.records import Outcome, Write

# Few enough that all writers insert, drop and revive the same bytes throughout a run.
SHARED_CONTENT_COUNT = 24
MAX_PART_COUNT = 5
MAX_SPARSE_PART_COUNT = 15
OBJECT_KEYS = ("a", "b", "dir/c", "dir/d é")
# Several chunks and more than a pack, so that blobs are uploaded before the body is complete.
SLOW_INSERT_SIZE = 18 << 20
# Over four generations of 1 s, after which a blob that nothing pins is deleted.
SLOW_INSERT_SECONDS = 10

# Makes one attempt, and returns the position if the interface has one.
Sender = Callable[[Endpoint], str | None]


@dataclass
class TableLog:
    """What the only client of a table knows about it. Readers use it to choose queries."""

    table: Table
    # The member that gets the next write, and the one that acknowledged the last.
    next_writer: str
    last_writer: str
    state: TableState = field(default_factory=dict)
    # Every part that a write has named, whatever its outcome.
    named_parts: list[tuple[str, Part]] = field(default_factory=list)
    # (version, position) of each acknowledged write.
    positions: list[tuple[int, str | None]] = field(default_factory=list)
    # Every part that a write has begun to remove.
    removed_names: set[str] = field(default_factory=set)
    step_count: int = 0
    # By member, because snapshots and idempotency keys stay in their namespace after a promotion.
    snapshots: dict[str, TableState | None] = field(default_factory=dict)
    # Each repeats an acknowledged request, with its idempotency key.
    repeat_requests: dict[str, Sender] = field(default_factory=dict)
    # The table from which parts are relinked explicitly.
    source: "TableLog | None" = None

    def has_objects(self) -> bool:
        return any(OBJECT_PATH in part for _, part in self.named_parts[:1])

    def make_part_name(self) -> str:
        return f"all_{len(self.named_parts)} é"


@dataclass(frozen=True)
class Operation:
    write: Write
    send: Sender
    can_be_retried: bool = True
    # Updates the table's log after the acknowledgement.
    on_success: Callable[[], None] = lambda: None


OperationGenerator = Callable[[TableLog, random.Random], Operation | None]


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
    method: str,
    path: str,
    query: Mapping[str, Any] | None = None,
    body: Iterable[bytes] | bytes | None = None,
) -> Sender:
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    if body:
        headers["Content-Type"] = "application/x-tar" if method == "PUT" else "application/json"
    return lambda endpoint: endpoint.send_request(method, path, query, headers, body).headers[
        "Blobpool-Position"
    ]


def _make_transaction_sender(*operations: Mapping[str, str]) -> Sender:
    body = json.dumps({"operations": operations}).encode()
    return _make_sender("POST", "/v1/transactions", body=body)


@dataclass(frozen=True)
class _SlowBody:
    """A chunked request body that pauses before its last bytes."""

    data: bytes

    def __iter__(self) -> Iterator[bytes]:
        yield self.data[:-4096]
        time.sleep(SLOW_INSERT_SECONDS)
        yield self.data[-4096:]


def _make_insert(
    log: TableLog,
    files: Part,
    replaced_parts: Sequence[str] = (),
    base: str | None = None,
    is_slow: bool = False,
) -> Operation:
    name, query, part = log.make_part_name(), {"replace": replaced_parts}, files
    if base:
        removed_path, *_ = (path for path in [*log.state[base], "absent"] if path not in files)
        kept_files = {path: file for path, file in log.state[base].items() if path != removed_path}
        query |= {"base": [base], "remove": [removed_path] if removed_path != "absent" else []}
        part = {**kept_files, **files}
    body = b"".join(TarStream({path: file.generate_bytes() for path, file in files.items()}))
    kind = "mutation" if base else "merge" if replaced_parts else "insert"
    path = make_part_path(log.table.name, name)
    return Operation(
        Write(log.table, "slow_insert" if is_slow else kind, {name: part}, tuple(replaced_parts)),
        _make_sender("PUT", path, query, _SlowBody(body) if is_slow else body),
    )


def generate_slow_insert(log: TableLog, generator: random.Random) -> Operation:
    """Half of the inserts deduplicate against blobs that the previous part is about to release."""
    content = Content(generator.choice([0, generator.randrange(1 << 62)]), SLOW_INSERT_SIZE)
    return _make_insert(log, {"data.bin": content}, list(log.state), is_slow=True)


def generate_dead_space_operation(log: TableLog, generator: random.Random) -> Operation:
    """Alternately inserts a part and removes its large file, which leaves a pack to be repacked."""
    names = list(log.state)
    if names and "data.bin" in log.state[names[-1]]:
        return _make_insert(log, {"count.txt": Content(0, 8)}, names[-1:], base=names[-1])
    sizes = {"data.bin": 1_500_000, "marks.mrk": 20_000}
    files = {path: Content(generator.randrange(1 << 62), size) for path, size in sizes.items()}
    return _make_insert(log, files, names[:-MAX_SPARSE_PART_COUNT])


def generate_api_probe(log: TableLog, generator: random.Random) -> Operation:
    """Replaces the table's content with bytes that no member has seen."""
    return _make_insert(log, {"data.bin": _generate_unique_content(generator)}, list(log.state))


def generate_gateway_probe(log: TableLog, generator: random.Random) -> Operation:
    content = _generate_unique_content(generator)
    return _make_gateway_operation(log, "put", OBJECT_KEYS[0], content)


def _generate_unique_content(generator: random.Random) -> Content:
    return Content(generator.randrange(1 << 62), 100_000)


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
    )


def _make_snapshot_operation(log: TableLog, generator: random.Random) -> Operation:
    """Creates, restores or deletes the table's snapshot. A restore revives dropped parts."""
    path, snapshot = f"/v1/snapshots/{log.table.name}", log.snapshots.get(log.next_writer)
    if snapshot is not None and generator.random() < 0.5:
        write = Write(log.table, "restore_snapshot", snapshot, tuple(log.state))
        return Operation(write, _make_sender("POST", f"{path}/restore"))
    if snapshot is None:
        write, snapshot = Write(log.table, "create_snapshot"), log.state
        send = _make_sender("PUT", path, {"table": log.table.name})
    else:
        write, snapshot = Write(log.table, "delete_snapshot"), None
        send = _make_sender("DELETE", path)
    update = {log.next_writer: snapshot}
    return Operation(write, send, on_success=lambda: log.snapshots.update(update))


def _make_repetition(log: TableLog, repeat_request: Sender) -> Operation:
    def send(endpoint: Endpoint) -> None:
        repeat_request(endpoint)  # Its position is that of the original write.

    return Operation(Write(log.table, "repetition"), send)


def generate_api_operation(log: TableLog, generator: random.Random) -> Operation:
    choice = generator.random()
    if choice < 0.05 and log.next_writer in log.repeat_requests:
        return _make_repetition(log, log.repeat_requests[log.next_writer])
    if choice < 0.1 and log.state:
        return _make_snapshot_operation(log, generator)
    operation = _generate_part_operation(log, generator)
    if choice < 0.9:
        return operation
    update = {log.next_writer: operation.send}
    return replace(operation, on_success=lambda: log.repeat_requests.update(update))


def _generate_part_operation(log: TableLog, generator: random.Random) -> Operation:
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
    """Relinks a part that its source is about to drop, or drops one. None if no part is new."""
    source = log.source
    assert source is not None
    if len(log.state) >= MAX_PART_COUNT:
        return _make_drop(log, generator.choice(sorted(log.state)))
    source_state = source.state
    names = sorted(source_state.keys() - {name for name, _ in log.named_parts})
    if not names:
        return None
    name = generator.choice(names)
    send = _make_transaction_sender(
        {"op": "relink", "source": source.last_writer, "table": log.table.name, "part": name}
    )

    def send_relink(endpoint: Endpoint) -> str | None:
        try:
            return send(endpoint)
        except NotFoundError as error:
            if name not in source.removed_names:
                raise
            raise FailedRequestError(Outcome.INAPPLICABLE, str(error)) from error

    return Operation(Write(log.table, "relink", {name: source_state[name]}), send_relink)


def _upload_in_parts(client: Any, data: bytes, **target: str) -> None:
    upload_id = client.create_multipart_upload(**target)["UploadId"]
    try:
        etag = client.upload_part(Body=data, PartNumber=1, UploadId=upload_id, **target)["ETag"]
        parts = {"Parts": [{"ETag": etag, "PartNumber": 1}]}
        client.complete_multipart_upload(MultipartUpload=parts, UploadId=upload_id, **target)
    except client.exceptions.NoSuchUpload as error:  # An upload ends with the member's epoch.
        raise FailedRequestError(Outcome.REFUSED, str(error)) from error
    except client.exceptions.ClientError as error:
        if f"upload_id={upload_id} does not exist, and" not in str(error):
            raise
        raise FailedRequestError(Outcome.REFUSED, str(error)) from error


def generate_gateway_operation(log: TableLog, generator: random.Random) -> Operation:
    key, source_key = generator.sample(OBJECT_KEYS, k=2)
    weights = {
        "put": 4,
        "multipart": 1,
        "put_if_absent": 2 * (key not in log.state),
        "delete": key in log.state,
        "batch_delete": key in log.state,
        "copy": 2 * (source_key in log.state),
    }
    (kind,) = generator.choices(list(weights), list(weights.values()))
    content = log.state[source_key][OBJECT_PATH] if kind == "copy" else generate_content(generator)
    return _make_gateway_operation(log, kind, key, content, source_key)


def _make_gateway_operation(
    log: TableLog, kind: str, key: str, content: Content, source_key: str = ""
) -> Operation:
    bucket, data = log.table.name, content.generate_bytes()
    target = {"Bucket": bucket, "Key": key}
    calls: dict[str, Callable[[Any], object]] = {
        "put": lambda client: client.put_object(Body=data, **target),
        "multipart": lambda client: _upload_in_parts(client, data, **target),
        "put_if_absent": lambda client: client.put_object(Body=data, IfNoneMatch="*", **target),
        "delete": lambda client: client.delete_object(**target),
        "batch_delete": lambda client: _delete_in_batch(client, bucket, key),
        "copy": lambda client: client.copy_object(
            CopySource={"Bucket": bucket, "Key": source_key}, **target
        ),
    }

    def send(endpoint: Endpoint) -> None:
        if not log.positions:
            endpoint.call_gateway(lambda client: client.create_bucket(Bucket=bucket))
        endpoint.call_gateway(calls[kind])

    added_parts = {} if kind.endswith("delete") else {key: {OBJECT_PATH: content}}
    write = Write(log.table, f"s3_{kind}", added_parts, (key,))
    return Operation(write, send, can_be_retried=kind != "put_if_absent")


def _delete_in_batch(client: Any, bucket: str, key: str) -> None:
    reply = client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key}]})
    for error in reply.get("Errors", []):
        if NOT_WRITER_PATTERN.search(error["Message"]):
            raise FailedRequestError(Outcome.NOT_WRITER, str(error))
        is_transient = error["Code"] in ("ServiceUnavailable", "SlowDown")
        raise FailedRequestError(
            Outcome.UNKNOWN if is_transient else Outcome.UNEXPECTED, str(error)
        )
