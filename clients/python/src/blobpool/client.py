"""The client of one member's HTTP API."""

import json
import re
import uuid
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import asdict
from typing import Any

from urllib3 import BaseHTTPResponse

from blobpool import models
from blobpool.errors import InvalidArgumentError, OutcomeUnknownError, check_not_empty
from blobpool.read_client import ReadClient, make_part_path, make_target, quote_name
from blobpool.tar_stream import PartFiles, TarStream

_POSITION_HEADER = "Blobpool-Position"


class Client(ReadClient):
    """A thread-safe client of the member at `url`.

    A call retries transient errors for `retry_timeout` seconds; 0 disables retries. All attempts
    of a write carry one idempotency key, so it takes effect at most once. `request_timeout` limits
    each wait for the member's socket, except for the result of a collection or a repair.
    `token` defaults to $BLOBPOOL_TOKEN.

    A write returns a position. A read with that `min_position`, on the same member or on one that
    follows it, waits until the write is applied there. A read of a part to which several origins
    have given different content raises ConflictError, unless `origin` names one of them. A read
    with `snapshot` reads that snapshot instead of the current tables.
    """

    def insert_part(
        self,
        table: str,
        part: str,
        files: PartFiles,
        *,
        replace: Sequence[str] = (),
        base: str | None = None,
        remove: Sequence[str] = (),
        idempotency_key: str | None = None,
    ) -> models.InsertResult:
        """Streams `files` to a new part, and returns when it is durable.

        The parts in `replace` are dropped in the same transaction. Each file of part `base` that
        is in neither `files` nor `remove` is kept, without copying bytes.
        """
        archive = TarStream(files)
        response = self._send_write(
            "PUT",
            make_target(make_part_path(table, part), replace=replace, base=base, remove=remove),
            idempotency_key,
            {"Content-Type": "application/x-tar", "Content-Length": str(archive.size)},
            archive,
        )
        return models.InsertResult(response.headers[_POSITION_HEADER], response.status == 201)

    def drop_part(self, table: str, part: str, *, idempotency_key: str | None = None) -> str:
        """An absent part is no error. Returns the position."""
        response = self._send_write("DELETE", make_part_path(table, part), idempotency_key, {})
        return response.headers[_POSITION_HEADER]

    def commit_transaction(
        self, operations: Iterable[models.Operation], *, idempotency_key: str | None = None
    ) -> str:
        """Applies `operations` in order and atomically. Returns the position."""
        body = json.dumps({"operations": [asdict(operation) for operation in operations]}).encode()
        headers = {"Content-Type": "application/json"}
        response = self._send_write("POST", "/v1/transactions", idempotency_key, headers, body)
        return response.headers[_POSITION_HEADER]

    def create_snapshot(
        self, name: str, *, table: str | None = None, idempotency_key: str | None = None
    ) -> str:
        """Keeps the current parts of `table`, or of all tables. Returns the position."""
        target = make_target(_make_snapshot_path(name), table=table)
        return self._send_write("PUT", target, idempotency_key, {}).headers[_POSITION_HEADER]

    def list_snapshots(self) -> list[models.SnapshotInfo]:
        document = self.request_json("GET", "/v1/snapshots")
        return [models.parse_model(models.SnapshotInfo, entry) for entry in document["snapshots"]]

    def restore_snapshot(
        self,
        name: str,
        *,
        table: str | None = None,
        to_table: str | None = None,
        origin: str | None = None,
        dry_run: bool = False,
        include_followed: bool = False,
        idempotency_key: str | None = None,
    ) -> models.RestoreResult:
        """Makes the snapshot's tables, or only `table`, equal to the snapshot, each atomically.

        `to_table` is an unused name that the table gets instead. Tables that another member
        writes are skipped, and the member refuses `include_followed`.
        """
        target = make_target(
            f"{_make_snapshot_path(name)}/restore",
            table=table,
            to_table=to_table,
            origin=origin,
            **_make_flags(dry_run=dry_run, include_followed=include_followed),
        )
        document = self._send_write("POST", target, idempotency_key, {}).json()
        tables = [models.parse_model(models.RestoredTable, entry) for entry in document["tables"]]
        return models.parse_model(models.RestoreResult, {**document, "tables": tables})

    def delete_snapshot(self, name: str, *, idempotency_key: str | None = None) -> str:
        """An absent snapshot is no error. Returns the position."""
        response = self._send_write("DELETE", _make_snapshot_path(name), idempotency_key, {})
        return response.headers[_POSITION_HEADER]

    def promote(
        self, old_writer: str, *, table: str = "*", failback: bool = False, dry_run: bool = False
    ) -> models.Promotion:
        """Makes this member the writer of `old_writer`'s tables that match the glob `table`.

        `failback` selects only the tables that `old_writer` has taken over from this member.
        `dry_run` gives the same result or error, and changes nothing.
        Idempotent. Waits, within `retry_timeout`, for the lease of a dead `old_writer` to end.
        """
        body = {"from": old_writer, "table": table, "failback": failback, "dry_run": dry_run}
        document = self.request_json("POST", "/v1/promotions", body)
        return models.parse_model(models.Promotion, document)

    def list_catalog(self, table: str | None = None) -> list[models.CatalogTable]:
        """Returns the writers of the whole pool's tables, or of those that match a glob."""
        tables = []
        for entry in self.request_json("GET", "/v1/catalog", table=table)["tables"]:
            moves = [models.TableMove(move["from"], move["to"]) for move in entry["pending_moves"]]
            fields = {**entry, "pending_moves": moves}
            tables.append(models.parse_model(models.CatalogTable, fields))
        return tables

    def select_writer(self, table: str) -> models.WriterSelection:
        """Makes this member the only writer of an ambiguous table. Idempotent."""
        document = self.request_json("POST", f"/v1/tables/{quote_name(table)}/writer")
        return models.parse_model(models.WriterSelection, document)

    def get_table_access(self, table: str) -> models.TableAccess:
        document = self.request_json("GET", f"/v1/tables/{quote_name(table)}/access")
        return models.parse_model(models.TableAccess, document)

    def get_status(self) -> models.MemberStatus:
        return models.parse_model(models.MemberStatus, self.request_json("GET", "/v1/status"))

    def get_clickhouse_config(self) -> str:
        """Returns the config.d and users.d file of the ClickHouse that uses the member's mount."""
        return str(self.request_json("GET", "/v1/clickhouse/config")["config"])

    def get_clickhouse_status(self) -> models.ClickHouseStatus:
        document = self.request_json("GET", "/v1/clickhouse/status")
        return models.parse_model(models.ClickHouseStatus, document)

    def collect_garbage(
        self, *, erase: bool = False, dry_run: bool = False
    ) -> models.CollectionResult:
        """Waits for the next generation, which can take a grace window, and runs its round.

        With `erase`, returns once no dropped byte is in the bucket or a running member's cache,
        and raises ConflictError if a snapshot or a stopped member prevents that.
        """
        document = self._run_maintenance("/v1/gc", erase=erase, dry_run=dry_run)
        return models.parse_model(models.CollectionResult, document)

    def set_grace_window(self, seconds: int) -> None:
        """Changes the pool's grace window. A shorter one starts once the previous has passed."""
        self.request_json("POST", "/v1/gc/grace", seconds=str(seconds))

    def repair_pool(self, *, dry_run: bool = False, deep: bool = False) -> dict[str, Any]:
        """Rebuilds what is damaged, drops the parts that are lost, and returns the report.

        Does not retry after an OutcomeUnknownError, because a repetition omits earlier losses.
        """
        return dict(
            self._run_maintenance(
                "/v1/repair", retries_unknown_outcome=dry_run, dry_run=dry_run, deep=deep
            )
        )

    def _run_maintenance(
        self, path: str, *, retries_unknown_outcome: bool = True, **flags: bool
    ) -> Any:
        """The member sends nothing until the operation ends, which can take hours."""
        target = make_target(path, **_make_flags(**flags))
        return self._send_request(
            "POST",
            target,
            {},
            has_read_timeout=False,
            retries_unknown_outcome=retries_unknown_outcome,
        ).json()

    def _send_write(
        self,
        method: str,
        target: str,
        idempotency_key: str | None,
        headers: Mapping[str, str],
        body: bytes | Iterable[bytes] | None = None,
    ) -> BaseHTTPResponse:
        check_not_empty(idempotency_key=idempotency_key)
        key = idempotency_key or uuid.uuid4().hex
        if not re.fullmatch(r"[\t -~\x80-\xff]+", key):
            message = f"idempotency_key={key!r} is not a valid HTTP header value"
            raise InvalidArgumentError("invalid_argument", message)
        try:
            return self._send_request(method, target, {**headers, "Idempotency-Key": key}, body)
        except OutcomeUnknownError as error:
            error.idempotency_key = key
            raise


def _make_snapshot_path(name: str) -> str:
    return f"/v1/snapshots/{quote_name(name)}"


def _make_flags(**flags: bool) -> dict[str, str]:
    return {name: "true" for name, is_set in flags.items() if is_set}
