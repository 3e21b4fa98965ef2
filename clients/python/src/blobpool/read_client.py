"""The connection to a member, and the reads of its tables."""

import json
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import replace
from email.utils import parsedate_to_datetime
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

from urllib3 import BaseHTTPResponse

from blobpool import models
from blobpool.errors import (
    BlobpoolError,
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    OutcomeUnknownError,
    TransientError,
    check_not_empty,
)
from blobpool.transport import Backoff, Transport

_STREAM_READ_SIZE = 1 << 20

_Self = TypeVar("_Self")


class ReadClient:
    """The base class of Client, which documents the parameters."""

    def __init__(
        self,
        url: str,
        *,
        token: str | None = None,
        ca_file: str | None = None,
        retry_timeout: float = 90,
        request_timeout: float = 120,
    ) -> None:
        check_not_empty(url=url, ca_file=ca_file)
        self.url = url
        self._retry_timeout = retry_timeout
        token = os.environ.get("BLOBPOOL_TOKEN") if token is None else token
        self._transport = Transport(url, token, ca_file, request_timeout)

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def list_tables(
        self, *, min_position: str | None = None, snapshot: str | None = None
    ) -> list[models.TableInfo]:
        document = self.request_json(
            "GET", "/v1/tables", min_position=min_position, snapshot=snapshot
        )
        return [models.parse_model(models.TableInfo, table) for table in document["tables"]]

    def list_parts(
        self, table: str, *, min_position: str | None = None, snapshot: str | None = None
    ) -> list[models.PartInfo]:
        """Returns one consistent listing, which is empty for an unknown table."""
        document = self.request_json(
            "GET", _make_parts_path(table), min_position=min_position, snapshot=snapshot
        )
        return [models.parse_model(models.PartInfo, part) for part in document["parts"]]

    def get_part(
        self,
        table: str,
        part: str,
        *,
        min_position: str | None = None,
        snapshot: str | None = None,
        origin: str | None = None,
    ) -> models.PartDetails:
        document = self.request_json(
            "GET",
            make_part_path(table, part),
            min_position=min_position,
            snapshot=snapshot,
            origin=origin,
        )
        files = [models.parse_model(models.FileInfo, file) for file in document["files"]]
        return replace(models.parse_model(models.PartDetails, document), files=files)

    def get_file_version(
        self,
        table: str,
        part: str,
        path: str,
        *,
        min_position: str | None = None,
        snapshot: str | None = None,
        origin: str | None = None,
    ) -> models.FileVersion:
        target = make_target(
            _make_file_path(table, part, path),
            min_position=min_position,
            snapshot=snapshot,
            origin=origin,
        )
        headers = self._send_request("HEAD", target, {}).headers
        return models.FileVersion(
            int(headers["Content-Length"]),
            headers["ETag"],
            parsedate_to_datetime(headers["Last-Modified"]),
        )

    def stream_file(
        self,
        table: str,
        part: str,
        path: str,
        *,
        offset: int = 0,
        length: int | None = None,
        etag: str | None = None,
        min_position: str | None = None,
        snapshot: str | None = None,
        origin: str | None = None,
    ) -> Iterator[bytes]:
        """Yields up to `length` bytes from `offset`, and resumes after a broken connection.

        All bytes come from one version of the file. Raises ConflictError if the file is replaced
        meanwhile, or differs from `etag`.
        """
        check_not_empty(etag=etag)
        if offset < 0 or (length is not None and length < 0):
            message = f"the range must not be negative: offset={offset}, length={length}"
            raise InvalidArgumentError("invalid_range", message)
        target = make_target(
            _make_file_path(table, part, path),
            min_position=min_position,
            snapshot=snapshot,
            origin=origin,
        )
        if length == 0:
            self._send_request("HEAD", target, {})
        end = None if length is None else offset + length
        backoff = Backoff(self._retry_timeout)
        while offset != end:
            try:
                with self._open_range(target, offset, end, etag) as response:
                    etag = response.headers["ETag"]
                    end = offset + int(response.headers["Content-Length"])
                    for piece in response.stream(_STREAM_READ_SIZE):
                        offset += len(piece)
                        backoff = Backoff(self._retry_timeout)
                        yield piece
            except TransientError:
                if not backoff.wait_for_retry():
                    raise

    def read_file(
        self,
        table: str,
        part: str,
        path: str,
        *,
        offset: int = 0,
        length: int | None = None,
        etag: str | None = None,
        min_position: str | None = None,
        snapshot: str | None = None,
        origin: str | None = None,
    ) -> bytes:
        """Returns what stream_file() yields."""
        return b"".join(
            self.stream_file(
                table,
                part,
                path,
                offset=offset,
                length=length,
                etag=etag,
                min_position=min_position,
                snapshot=snapshot,
                origin=origin,
            )
        )

    def read_part(
        self,
        table: str,
        part: str,
        *,
        min_position: str | None = None,
        snapshot: str | None = None,
        origin: str | None = None,
    ) -> dict[str, bytes]:
        """Returns each file's content by path. Raises ConflictError if the part is replaced."""
        details = self.get_part(
            table, part, min_position=min_position, snapshot=snapshot, origin=origin
        )
        etag = f'"{details.content_hash}"'
        try:
            return {
                file.path: self.read_file(
                    table, part, file.path, etag=etag, snapshot=snapshot, origin=origin
                )
                for file in details.files
            }
        except NotFoundError as error:
            # This raises NotFoundError if the part was dropped.
            self.get_part(table, part, snapshot=snapshot, origin=origin)
            message = f"{table}/{part} was replaced during the read"
            raise ConflictError("conflict", message) from error

    def request_json(
        self, method: str, path: str, document: object = None, **query: str | None
    ) -> Any:
        """Calls a route that has no method here. The request must be safe to repeat."""
        body = None if document is None else json.dumps(document).encode()
        headers = {"Content-Type": "application/json"} if body else {}
        response = self._send_request(method, make_target(path, **query), headers, body)
        return response.json() if response.data else None

    @contextmanager
    def _open_range(
        self, target: str, offset: int, end: int | None, etag: str | None
    ) -> Iterator[BaseHTTPResponse]:
        headers = _make_range_header(offset, end)
        condition = {"If-Match": etag} if etag else {}
        try:
            response = self._transport.send_request(
                "GET", target, headers | condition, is_streamed=True
            )
        except BlobpoolError as error:
            if error.code == "precondition_failed":
                raise _make_replacement_error(target, etag) from error
            raise
        with closing(response), self._transport.translate_errors():
            if etag and response.headers["ETag"] != etag:
                raise _make_replacement_error(target, etag)
            if headers and response.status != 206:
                raise BlobpoolError("internal", f"the reply to GET {target} ignores {headers}")
            yield response

    def _send_request(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes | Iterable[bytes] | None = None,
        *,
        has_read_timeout: bool = True,
        retries_unknown_outcome: bool = True,
    ) -> BaseHTTPResponse:
        backoff = Backoff(self._retry_timeout)
        # A later refusal does not show that an earlier attempt had no effect.
        unknown_outcome = None
        while True:
            try:
                return self._transport.send_request(
                    method, target, headers, body, has_read_timeout=has_read_timeout
                )
            except TransientError as error:
                if isinstance(error, OutcomeUnknownError):
                    if not retries_unknown_outcome:
                        raise
                    unknown_outcome = error
                if not backoff.wait_for_retry():
                    raise unknown_outcome or error from None
            except BlobpoolError as error:
                if unknown_outcome and "Idempotency-Key" in headers:
                    message = f"{unknown_outcome.message}; the retry failed with {error}"
                    raise OutcomeUnknownError(unknown_outcome.code, message) from error
                raise


def _make_replacement_error(target: str, etag: str | None) -> ConflictError:
    return ConflictError("conflict", f"{target} was replaced: expected_etag={etag}")


def quote_name(name: str, safe: str = "") -> str:
    """Percent-encodes `name`. A surrogate becomes invalid UTF-8, which the member refuses."""
    return quote(name, safe, errors="surrogatepass")


def _make_parts_path(table: str) -> str:
    return f"/v1/tables/{quote_name(table)}/parts"


def make_part_path(table: str, part: str) -> str:
    return f"{_make_parts_path(table)}/{quote_name(part)}"


def _make_file_path(table: str, part: str, path: str) -> str:
    return f"{make_part_path(table, part)}/files/{quote_name(path, '/')}"


def make_target(path: str, **query: str | Iterable[str] | None) -> str:
    # urlencode() would send the repr() of an iterator.
    parameters = {
        name: list(value) if isinstance(value, Iterator) else value
        for name, value in query.items()
        if value is not None
    }
    encoded_query = urlencode(parameters, doseq=True, errors="surrogatepass", quote_via=quote)
    return f"{path}?{encoded_query}" if encoded_query else path


def _make_range_header(offset: int, end: int | None) -> dict[str, str]:
    if offset == 0 and end is None:
        return {}
    return {"Range": f"bytes={offset}-{'' if end is None else end - 1}"}
