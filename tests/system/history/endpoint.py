"""Sends single requests to one member's address, and classifies the replies as the API documents."""

import json
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

import botocore.exceptions
import urllib3

from harness import make_s3_client
from history.model import OBJECT_PATH, Answer, Query, QueryKind, compute_digest, make_object_key
from history.records import Exchange, Outcome, StatusSample

# Longer than a pause of a member, so that few outcomes stay open for ever.
REQUEST_TIMEOUT_SECONDS = 25
NO_EFFECT_CODES = {"storage_unavailable", "overloaded", "not_mounted", "unproven"}


class FailedRequestError(Exception):
    def __init__(self, outcome: Outcome, detail: str) -> None:
        super().__init__(detail)
        self.outcome = outcome


class NotFoundError(FailedRequestError):
    """An answer for some reads, and unexpected everywhere else."""

    def __init__(self, detail: str) -> None:
        super().__init__(Outcome.UNEXPECTED, detail)


@dataclass(frozen=True)
class Gateway:
    url: str
    access_key: str
    secret_key: str


def make_part_path(table: str, part: str) -> str:
    return f"/v1/tables/{table}/parts/{quote(part, safe='')}"


def _classify_connection_error(error: Exception) -> FailedRequestError:
    exceptions = urllib3.exceptions
    if isinstance(error, exceptions.ConnectTimeoutError | botocore.exceptions.ConnectionError):
        return FailedRequestError(Outcome.REFUSED, "no connection")
    is_timeout = isinstance(error, exceptions.TimeoutError) or "timed out" in str(error)
    is_timeout |= isinstance(error, botocore.exceptions.ReadTimeoutError)
    return FailedRequestError(Outcome.TIMED_OUT if is_timeout else Outcome.UNKNOWN, repr(error))


def _classify_error_reply(response: urllib3.BaseHTTPResponse) -> FailedRequestError:
    detail = f"{response.status} {response.data[:400]!r}"
    error = json.loads(response.data)["error"]
    if (response.status, error["code"]) == (404, "not_found"):
        return NotFoundError(detail)
    if response.status == 503 and error["transient"] and "Retry-After" in response.headers:
        if error["code"] in NO_EFFECT_CODES:
            return FailedRequestError(Outcome.REFUSED, detail)
        if error["code"] == "outcome_unknown":
            return FailedRequestError(Outcome.UNKNOWN, detail)
    return FailedRequestError(Outcome.UNEXPECTED, detail)


class Endpoint:
    """Whoever restarts the process behind it increments `restart_count` while it is down."""

    def __init__(self, member: str, url: str, token: str, gateway: Gateway | None) -> None:
        self.member = member
        self.restart_count = 0
        self.last_status: StatusSample | None = None
        self.last_live_epoch = 0
        # min_position is promised only for a source that the member follows directly.
        self.has_indirect_sources = False
        self._url = url
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        timeout = urllib3.Timeout(connect=REQUEST_TIMEOUT_SECONDS, read=REQUEST_TIMEOUT_SECONDS)
        self._pool = urllib3.connection_from_url(url, maxsize=32, retries=False, timeout=timeout)
        self.s3_client = gateway and make_s3_client(
            gateway.url,
            gateway.access_key,
            gateway.secret_key,
            connect_timeout=REQUEST_TIMEOUT_SECONDS,
            read_timeout=REQUEST_TIMEOUT_SECONDS,
        )

    def record_exchange(self, send: Callable[[], Any]) -> tuple[Exchange, Any]:
        """Returns the record of calling `send`, and its result, which is None after a failure."""
        restart_count, started_at = self.restart_count, time.monotonic()
        outcome, detail, result = Outcome.OK, "", None
        try:
            result = send()
        except FailedRequestError as error:
            outcome, detail = error.outcome, str(error)
        process = f"{self._url}#{restart_count}"
        if restart_count != self.restart_count:
            process = ""  # Either process may have received the request.
        return Exchange(self.member, process, started_at, time.monotonic(), outcome, detail), result

    def send_request(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any] | None = None,
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
    ) -> urllib3.BaseHTTPResponse:
        target = f"{path}?{urlencode(query, doseq=True, quote_via=quote)}" if query else path
        try:
            response = self._pool.urlopen(
                method, target, body, {**self._headers, **(headers or {})}
            )
        except urllib3.exceptions.HTTPError as error:
            raise _classify_connection_error(error) from error
        if response.status >= 300:
            raise _classify_error_reply(response)
        return response

    def call_gateway(self, call: Callable[[Any], Any]) -> Any:
        """Returns `call(s3_client)`. S3's 503 does not say whether a write took effect."""
        try:
            return call(self.s3_client)
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if status == 404:
                raise NotFoundError(str(error)) from error
            outcome = Outcome.UNKNOWN if status == 503 else Outcome.UNEXPECTED
            raise FailedRequestError(outcome, str(error)) from error
        except botocore.exceptions.FlexibleChecksumError as error:
            raise FailedRequestError(Outcome.UNEXPECTED, str(error)) from error
        except (botocore.exceptions.BotoCoreError, urllib3.exceptions.HTTPError) as error:
            raise _classify_connection_error(error) from error

    def sample_status(self) -> StatusSample | None:
        exchange, status = self.record_exchange(
            lambda: self.send_request("GET", "/v1/status").json()
        )
        has_status = status is not None and exchange.process
        self.last_status = (
            StatusSample(exchange, status["state"], status["epoch"]) if has_status else None
        )
        if self.is_live():
            self.last_live_epoch = status["epoch"]
        return self.last_status

    def is_live(self, since: float = 0) -> bool:
        status = self.last_status
        return bool(status and status.state == "live" and status.exchange.started_at > since)

    def query_api(self, table: str, query: Query, min_position: str | None = None) -> Answer:
        def get(path: str, headers: Mapping[str, str] | None = None) -> Any:
            parameters = {"min_position": min_position} if min_position else None
            return self.send_request("GET", path, parameters, headers)

        if query.kind == QueryKind.SUMMARY:
            entries = [
                entry for entry in get("/v1/tables").json()["tables"] if entry["name"] == table
            ]
            return {key: sum(entry[key] for entry in entries) for key in ("part_count", "bytes")}
        if query.kind == QueryKind.PARTS:
            parts = get(f"/v1/tables/{table}/parts").json()["parts"]
            return {part["name"]: part["bytes"] for part in parts}
        part_path = make_part_path(table, query.part)
        try:
            if query.kind == QueryKind.FILES:
                return {file["path"]: file["size"] for file in get(part_path).json()["files"]}
            return compute_digest(
                get(f"{part_path}/files/{quote(query.path)}", _make_range(query)).data
            )
        except NotFoundError:
            return None

    def query_gateway(self, table: str, query: Query) -> Answer:
        def list_objects(client: Any) -> Answer:
            objects = client.list_objects_v2(Bucket=table).get("Contents", [])
            return {entry["Key"]: entry["Size"] for entry in objects}

        def get_object(client: Any) -> Answer:
            key = make_object_key(query.part, query.path)
            reply = client.get_object(Bucket=table, Key=key, **_make_range(query))
            return compute_digest(reply["Body"].read())

        is_listing = query.kind == QueryKind.OBJECTS
        try:
            return self.call_gateway(list_objects if is_listing else get_object)
        except NotFoundError:
            return {} if is_listing else None

    def run_query(
        self,
        table: str,
        query: Query,
        min_position: str | None = None,
        prefer_gateway: bool = False,
    ) -> tuple[Exchange, Answer]:
        """Uses the gateway if only it can answer, or if it is preferred and can answer."""
        is_file = query.kind == QueryKind.BYTES
        needs_gateway = query.kind == QueryKind.OBJECTS or (is_file and query.path == OBJECT_PATH)
        if needs_gateway or (is_file and prefer_gateway):
            return self.record_exchange(lambda: self.query_gateway(table, query))
        return self.record_exchange(lambda: self.query_api(table, query, min_position))


def _make_range(query: Query) -> dict[str, str]:
    if query.length is None:
        return {}
    return {"Range": f"bytes={query.offset}-{query.offset + query.length - 1}"}
