"""Sends single requests to one process, and classifies the replies as the API documents."""

import email.utils
import json
import re
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

import botocore.exceptions
import urllib3

from harness import POOL_PREFIX, make_s3_client
from history.model import OBJECT_PATH, Answer, Query, QueryKind, compute_digest, make_object_key
from history.records import Exchange, Outcome, StatusSample

# Longer than any fault and the recovery from it, so a timeout means that the request hangs.
REQUEST_TIMEOUT_SECONDS = 75
NO_EFFECT_CODES = {"storage_unavailable", "overloaded", "not_mounted", "unproven"}
# Identifies the errors with which the API and the gateway name another member as the writer.
NOT_WRITER_PATTERN = re.compile("(its writer is|is written by|follows) member=")
EMPTY_SUMMARY = {"part_count": 0, "bytes": 0}


class FailedRequestError(Exception):
    def __init__(self, outcome: Outcome, detail: str, has_reply: bool = True) -> None:
        super().__init__(detail)
        self.outcome = outcome
        self.has_reply = has_reply


class NotFoundError(FailedRequestError):
    """An answer for some reads, and unexpected everywhere else."""

    def __init__(self, detail: str) -> None:
        super().__init__(Outcome.UNEXPECTED, detail)


class ConflictError(FailedRequestError):
    """An answer for concurrent mutations, and unexpected everywhere else."""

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
        return FailedRequestError(Outcome.REFUSED, "no connection", has_reply=False)
    is_timeout = isinstance(error, exceptions.TimeoutError) or "timed out" in str(error)
    is_timeout |= isinstance(error, botocore.exceptions.ReadTimeoutError)
    outcome = Outcome.TIMED_OUT if is_timeout else Outcome.UNKNOWN
    return FailedRequestError(outcome, repr(error), has_reply=False)


def _compute_body_digest(read_body: Callable[[], bytes]) -> str:
    """A store failure after the header of a file breaks the connection, as documented."""
    try:
        return compute_digest(read_body())
    except botocore.exceptions.FlexibleChecksumError as error:
        raise FailedRequestError(Outcome.UNEXPECTED, str(error)) from error
    except (botocore.exceptions.BotoCoreError, urllib3.exceptions.HTTPError) as error:
        failure = _classify_connection_error(error)
        if failure.outcome == Outcome.UNKNOWN:
            failure = FailedRequestError(Outcome.TRUNCATED, repr(error))
        raise failure from error


def _classify_error_reply(response: urllib3.BaseHTTPResponse) -> FailedRequestError:
    detail = f"{response.status} {response.data[:400]!r}"
    error = json.loads(response.data)["error"]
    if (response.status, error["code"]) == (404, "not_found"):
        return NotFoundError(detail)
    if (response.status, error["code"]) == (409, "conflict"):
        if NOT_WRITER_PATTERN.search(error["message"]):
            return FailedRequestError(Outcome.NOT_WRITER, detail)
        return ConflictError(detail)
    if response.status == 503 and error["transient"] and "Retry-After" in response.headers:
        if error["code"] in NO_EFFECT_CODES:
            return FailedRequestError(Outcome.REFUSED, detail)
        if error["code"] == "outcome_unknown":
            return FailedRequestError(Outcome.UNKNOWN, detail)
    return FailedRequestError(Outcome.UNEXPECTED, detail)


class Endpoint:
    """Whoever restarts the process behind it increments `restart_count` while it is down."""

    def __init__(self, member: str, url: str, token: str, gateway: Gateway) -> None:
        self.member = member
        self.restart_count = 0
        self.last_status: StatusSample | None = None
        self.last_live_epoch = 0
        self._url = url
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        timeout = urllib3.Timeout(connect=REQUEST_TIMEOUT_SECONDS, read=REQUEST_TIMEOUT_SECONDS)
        self._pool = urllib3.PoolManager(maxsize=32, retries=False, timeout=timeout)
        self.s3_client = make_s3_client(
            gateway.url,
            gateway.access_key,
            gateway.secret_key,
            connect_timeout=REQUEST_TIMEOUT_SECONDS,
            read_timeout=REQUEST_TIMEOUT_SECONDS,
            max_pool_connections=32,
        )

    def close_idle_connections(self) -> None:
        """A machine that lost power resets its old connections only when they are used."""
        self._pool.clear()
        self.s3_client.close()

    def get_process(self) -> str:
        return f"{self.member}@{self._url}#{self.restart_count}"

    def record_exchange(self, request: str, send: Callable[[], Any]) -> tuple[Exchange, Any]:
        """Returns the record of calling `send`, and its result, which is None after a failure."""
        process, started_at = self.get_process(), time.monotonic()
        outcome, detail, has_reply, result = Outcome.OK, "", True, None
        try:
            result = send()
        except FailedRequestError as error:
            outcome, detail, has_reply = error.outcome, f"{request}: {error}", error.has_reply
        if process != self.get_process():
            process = ""  # Either process may have received the request.
        times = (started_at, time.monotonic())
        return Exchange(self.member, process, *times, outcome, detail, has_reply), result

    def send_request(
        self,
        method: str,
        path: str,
        query: Mapping[str, Any] | None = None,
        headers: Mapping[str, str] | None = None,
        body: Iterable[bytes] | bytes | None = None,
        preload_content: bool = True,
    ) -> urllib3.BaseHTTPResponse:
        target = f"{path}?{urlencode(query, doseq=True, quote_via=quote)}" if query else path
        try:
            response = self._pool.urlopen(
                method,
                self._url + target,
                body=body,
                headers={**self._headers, **(headers or {})},
                preload_content=preload_content,
            )
            if response.status >= 300:
                raise _classify_error_reply(response)
        except urllib3.exceptions.HTTPError as error:
            raise _classify_connection_error(error) from error
        return response

    def call_gateway(self, call: Callable[[Any], Any]) -> Any:
        """Returns `call(s3_client)`. S3's 503 does not say whether a write took effect."""
        try:
            return call(self.s3_client)
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            if status == 404:
                raise NotFoundError(str(error)) from error
            if status == 403 and NOT_WRITER_PATTERN.search(str(error)):
                raise FailedRequestError(Outcome.NOT_WRITER, str(error)) from error
            outcome = Outcome.UNKNOWN if status == 503 else Outcome.UNEXPECTED
            raise FailedRequestError(outcome, str(error)) from error
        except (botocore.exceptions.BotoCoreError, urllib3.exceptions.HTTPError) as error:
            raise _classify_connection_error(error) from error

    def sample_status(self) -> StatusSample:
        exchange, response = self.record_exchange(
            "status", lambda: self.send_request("GET", "/v1/status")
        )
        sample = StatusSample(exchange)
        if response is not None:
            status = response.json()
            date = email.utils.parsedate_to_datetime(response.headers["Date"])
            sample = StatusSample(
                exchange,
                status["state"],
                status["epoch"],
                status["is_gc_leader"],
                {source["member"]: source["is_peer_connected"] for source in status["sources"]},
                round(date.timestamp() - time.time()),
                tuple(status["follows"]),
            )
        if not self.last_status or exchange.started_at > self.last_status.exchange.started_at:
            self.last_status = sample
        if sample.state == "live":
            self.last_live_epoch = max(self.last_live_epoch, sample.epoch)
        return sample

    def get_metrics(self) -> dict[str, float]:
        """Returns each sample's value by its name, without the prefix `blobpool_`."""
        text = self.send_request("GET", "/metrics").data.decode()
        samples = re.findall(r"^blobpool_(\w+) (\S+)$", text, re.MULTILINE)
        return {name: float(value) for name, value in samples}

    def get_head_key(self, member: str) -> str:
        entries = self.send_request("GET", "/v1/members").json()["members"]
        (entry,) = (entry for entry in entries if entry["name"] == member)
        return f"{POOL_PREFIX}/heads/{entry['namespace_id']}"

    def is_gc_leader(self) -> bool:
        return bool(self.last_status and self.last_status.is_gc_leader)

    def is_live(self, since: float = 0) -> bool:
        status = self.last_status
        return bool(status and status.state == "live" and status.exchange.started_at > since)

    def query_api(self, table: str, query: Query, min_position: str | None = None) -> Answer:
        def get(path: str, headers: Mapping[str, str] | None = None) -> Any:
            parameters = {"min_position": min_position} if min_position else None
            is_file = query.kind == QueryKind.BYTES
            return self.send_request("GET", path, parameters, headers, preload_content=not is_file)

        if query.kind == QueryKind.SUMMARY:
            return parse_summaries(get("/v1/tables")).get(table, EMPTY_SUMMARY)
        if query.kind == QueryKind.PARTS:
            parts = get(f"/v1/tables/{table}/parts").json()["parts"]
            return {part["name"]: part["bytes"] for part in parts}
        part_path = make_part_path(table, query.part)
        try:
            if query.kind == QueryKind.FILES:
                return {file["path"]: file["size"] for file in get(part_path).json()["files"]}
            response = get(f"{part_path}/files/{quote(query.path)}", _make_range(query))
            return _compute_body_digest(response.read)
        except NotFoundError:
            return None

    def query_gateway(self, table: str, query: Query) -> Answer:
        def list_objects(client: Any) -> Answer:
            objects = client.list_objects_v2(Bucket=table).get("Contents", [])
            return {entry["Key"]: entry["Size"] for entry in objects}

        def get_object(client: Any) -> Answer:
            key = make_object_key(query.part, query.path)
            reply = client.get_object(Bucket=table, Key=key, **_make_range(query))
            return _compute_body_digest(reply["Body"].read)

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
        request = f"{table} {query.kind} {query.part} {query.path}"
        if needs_gateway or (is_file and prefer_gateway):
            return self.record_exchange(f"s3 {request}", lambda: self.query_gateway(table, query))
        return self.record_exchange(request, lambda: self.query_api(table, query, min_position))


def parse_summaries(response: urllib3.BaseHTTPResponse) -> dict[str, Answer]:
    """Returns each table's answer to a SUMMARY query, from the reply to GET /v1/tables."""
    return {
        entry["name"]: {key: entry[key] for key in EMPTY_SUMMARY}
        for entry in response.json()["tables"]
    }


def _make_range(query: Query) -> dict[str, str]:
    if query.length is None:
        return {}
    return {"Range": f"bytes={query.offset}-{query.offset + query.length - 1}"}
