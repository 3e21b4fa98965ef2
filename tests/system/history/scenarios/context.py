"""The members and assertions of a scenario."""

import json
import re
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from botocore.exceptions import ClientError

from blobpool import BlobpoolError, Client, OutcomeUnknownError
from blobpool.transport import Backoff
from harness import BUCKET, POOL_PREFIX, Member, map_in_parallel
from history.checks import MAX_RECOVERY_SECONDS
from history.client import RecordingClient
from history.fleet import LocalFleet
from history.model import compute_digest
from history.records import Observation
from history.topology import SCENARIO_PREFIX
from history.violations import Promise

# The writer that follows the temporary members.
RELAY = "writer-1"
FILE_PATH = "data.bin"
# Outlasts a fault of another member, and the damage of a concurrent scenario.
DROP_TIMEOUT_SECONDS = 180


def insert_part(member: Member, part: str, data: bytes) -> str:
    """Inserts into the table that has the member's name, and returns the position."""
    return member.client.insert_part(member.name, part, {FILE_PATH: data}).position


class ScenarioContext:
    """Its clients retry transient errors. A wrong answer violates `promise`."""

    def __init__(
        self, fleet: LocalFleet, client: RecordingClient, lease_ttl: float, promise: Promise
    ) -> None:
        self.cluster = fleet.cluster
        self.lease_ttl = lease_ttl
        self.s3_client = fleet.s3_client
        self._fleet = fleet
        self._client = client
        self._promise = promise

    def run_scenario(self, run: Callable[["ScenarioContext"], None]) -> None:
        started_at, error = time.monotonic(), None
        try:
            run(self)
        except (BlobpoolError, RuntimeError, TimeoutError):
            error = traceback.format_exc()
        self.record_observation(f"error of {run.__name__}", None, error)
        print(f"scenario {run.__name__}: {time.monotonic() - started_at:.1f} s", flush=True)

    def get_client(self, member: str = RELAY) -> Client:
        endpoints = self._client.list_endpoints(member)
        return self._fleet.processes[max(endpoints, key=lambda entry: entry.last_live_epoch)].client

    def repair_pool(self, retry_timeout: float = 90) -> dict[str, Any]:
        """Repeats a repair with an unknown outcome, as the client does after other errors."""
        backoff = Backoff(retry_timeout)
        while True:
            try:
                return self.get_client().repair_pool()
            except OutcomeUnknownError:
                if not backoff.wait_for_retry():
                    raise

    @contextmanager
    def start_source(self, name: str, is_followed: bool = True) -> Iterator[Member]:
        """Yields a live member. Afterwards its table and the member itself are dropped."""
        member = self.cluster.start_member(
            SCENARIO_PREFIX + name, arguments=["--no-gc", "--cache-size", "0"]
        )
        try:
            if is_followed:
                self.follow_source(member)
            yield member
            self.drop_member(member)
            self.get_client().request_json("DELETE", "/v1/follows", {"follows": [member.name]})
        finally:
            member.kill()

    @contextmanager
    def pause_collector(self) -> Iterator[None]:
        """The workload's fsck waits too."""
        with self._client.maintenance_lock:
            self.get_client().request_json("POST", "/v1/gc/pause")
            try:
                yield
            finally:
                self.get_client().request_json("POST", "/v1/gc/resume")

    @contextmanager
    def record_damage(self) -> Iterator[None]:
        """The pool is damaged during the block, so the workload's fsck waits."""
        with self._client.maintenance_lock:
            started_at = time.monotonic()
            yield
            self._client.history.damage_interval = (started_at, time.monotonic())

    def follow_source(self, member: Member) -> None:
        self.get_client().request_json("POST", "/v1/follows", {"follows": [member.name]})

    def drop_member(self, member: Member) -> None:
        self.record_observation(f"exit status of {member}", 0, member.terminate())
        command = ["member", "drop", member.name, "--discard-tables", *self.cluster.pool_arguments]
        # A member that has the table can be down for a fault, which refuses the drop.
        backoff = Backoff(DROP_TIMEOUT_SECONDS)
        while (result := self.cluster.run_cli(*command, check=False)).returncode != 0:
            if not backoff.wait_for_retry():
                raise RuntimeError(f"{member} cannot be dropped: {result.stderr}")

    def get_head_key(self, member: Member) -> str:
        return self._client.choose_endpoint(RELAY).get_head_key(member.name)

    def list_objects(self, prefix: str) -> dict[str, int]:
        return self.cluster.store.list_objects(prefix, self.s3_client)

    def read_object(self, key: str) -> bytes:
        """Returns no bytes if the collector has deleted the object."""
        try:
            return bytes(self.s3_client.get_object(Bucket=BUCKET, Key=key)["Body"].read())
        except self.s3_client.exceptions.NoSuchKey:
            return b""

    def inspect_object(self, key: str) -> str:
        return self.cluster.run_cli("inspect", key, *self.cluster.pool_arguments).stdout

    def has_checkpoint_and_segment(self, member: Member) -> bool:
        head = json.loads(self.inspect_object(self.get_head_key(member)))["content"]
        return "directory" in head["checkpoint"] and any(
            "key" in entry["segment"] for entry in head["log"]
        )

    def read_namespace(self, member: Member) -> dict[str, bytes]:
        """Returns a stopped member's node packs, log objects and head, by key and in that order."""
        head_key = self.get_head_key(member)
        log_keys = self.list_objects(f"{POOL_PREFIX}/logs/")

        def list_named_keys(key: str) -> list[str]:
            hashes = tuple(re.findall("[0-9a-f]{64}", self.inspect_object(key)))
            return [log_key for log_key in log_keys if log_key.endswith(hashes)]

        own_keys = list_named_keys(head_key)
        pack_keys = [pack_key for key in own_keys for pack_key in list_named_keys(key)]
        self.record_observation(f"{member} names a node pack", True, bool(pack_keys))
        return {key: self.read_object(key) for key in [*pack_keys, *own_keys, head_key]}

    def restamp_object(self, key: str) -> None:
        """Rewrites the same bytes. A concurrent write, which also restamps the object, stays."""
        reply = self.s3_client.get_object(Bucket=BUCKET, Key=key)
        try:
            content = reply["Body"].read()
            self.s3_client.put_object(Bucket=BUCKET, Key=key, Body=content, IfMatch=reply["ETag"])
        except ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] not in (409, 412):
                raise

    def write_object(self, key: str, content: bytes) -> None:
        self.s3_client.put_object(Bucket=BUCKET, Key=key, Body=content)

    def record_observation(self, description: str, expected: object, actual: object) -> None:
        observation = Observation(self._promise.name, description, expected, actual)
        self._client.history.observations.append(observation)

    def expect_answer(
        self, description: str, expected: object, read: Callable[[Client], object]
    ) -> None:
        """Calls `read` on every writer and reader. The answer of a failed call is its code."""

        def observe_member(member: str) -> None:
            url = self.get_client(member).url
            try:
                with Client(url, token="", retry_timeout=MAX_RECOVERY_SECONDS) as client:
                    actual = read(client)
            except BlobpoolError as error:
                actual = error.code if error.code == expected else str(error)
            self.record_observation(f"{description} on {member=}", expected, actual)

        map_in_parallel(observe_member, self._client.history.replicas[RELAY])

    def expect_table(self, table: str, position: str, parts: Mapping[str, bytes]) -> None:
        """Expects exactly `parts` in a read with min_position=`position`."""

        def read_table(client: Client) -> dict[str, str]:
            return {
                part.name: compute_digest(client.read_file(table, part.name, FILE_PATH))
                for part in client.list_parts(table, min_position=position)
            }

        digests = {name: compute_digest(data) for name, data in parts.items()}
        self.expect_answer(f"{table=} at {position=}", digests, read_table)
