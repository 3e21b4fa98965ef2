"""The S3 servers that a cluster can run on."""

import json
import os
import signal
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import urllib3

from harness.certificates import create_certificate
from harness.process import BIN_DIRECTORY, ServerProcess
from harness.waiting import wait_until

BUCKET = "bucket"
SECRET_KEY = "test-secret-key"
ADMIN_ACCESS_KEY = "admin"
_PROCESS_SPECIFIC_OPTIONS = {
    "--data-directory",
    "--sample-prefix",
    "--max-connections",
    "--peers",
    "--processes",
}


def make_s3_client(
    url: str, access_key: str, secret_key: str, ca_file: str | None = None, **config: Any
) -> Any:
    """Returns a path-style boto3 client without retries. `config` overrides botocore's Config."""
    # Imported here because the demo runs without boto3.
    import boto3
    from botocore.config import Config

    defaults = {"s3": {"addressing_style": "path"}, "retries": {"max_attempts": 0}, "proxies": {}}
    session = boto3.Session(access_key, secret_key, region_name="us-east-1")
    return session.client(
        "s3", endpoint_url=url, verify=ca_file, config=Config(**(defaults | config))
    )


class Store(ServerProcess):
    """An S3 server with the bucket BUCKET."""

    ca_file: str | None = None

    def get_credentials(self, access_key: str = ADMIN_ACCESS_KEY) -> dict[str, str]:
        """Returns the environment variables of a client."""
        variables = {"AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        if self.ca_file:
            variables |= {"AWS_CA_BUNDLE": self.ca_file, "SSL_CERT_FILE": self.ca_file}
        return variables

    def make_s3_client(self, **config: Any) -> Any:
        return make_s3_client(self.url, ADMIN_ACCESS_KEY, SECRET_KEY, self.ca_file, **config)

    def list_objects(self, prefix: str = "", client: Any = None) -> dict[str, int]:
        """Returns each object's size by key."""
        paginator = (client or self.make_s3_client()).get_paginator("list_objects_v2")
        pages = paginator.paginate(Bucket=BUCKET, Prefix=prefix)
        return {item["Key"]: item["Size"] for page in pages for item in page.get("Contents", [])}

    def delete_all_objects(self) -> None:
        client = self.make_s3_client()
        while objects := client.list_objects_v2(Bucket=BUCKET).get("Contents"):
            keys = [{"Key": item["Key"]} for item in objects]
            client.delete_objects(Bucket=BUCKET, Delete={"Objects": keys})


class EmulatorControl:
    """The control API of the s3-emulator at `url`."""

    def __init__(self, url: str, secret_key: str, ca_file: str | None = None) -> None:
        self.url = url
        self.ca_file = ca_file
        self._secret_key = secret_key

    def add_fault(self, kind: str, **rule: object) -> str:
        """Returns the rule's id. docs/emulator.md lists the kinds and the keys of `rule`."""
        return str(self.request_admin("POST", "faults", json={"kind": kind, **rule})["id"])

    def remove_fault(self, fault_id: str) -> None:
        self.request_admin("DELETE", f"faults/{fault_id}")

    def clear_faults(self) -> None:
        self.request_admin("DELETE", "faults")

    @contextmanager
    def inject_fault(self, kind: str, **rule: object) -> Iterator[None]:
        """Applies a rule for the duration of the block, and fails unless a fault fired."""
        initial_fault_count = self.get_statistics()["fault_count"]
        fault_id = self.add_fault(kind, **rule)
        try:
            yield
        finally:
            self.remove_fault(fault_id)
        if self.get_statistics()["fault_count"] == initial_fault_count:
            raise AssertionError(f"the {kind} fault affected no request: rule={rule}")

    def get_statistics(self, key_prefix: str | None = None) -> Any:
        fields = {"key_prefix": key_prefix} if key_prefix else None
        return self.request_admin("GET", "stats", fields=fields)

    def request_admin(self, method: str, path: str, **options: Any) -> Any:
        headers = {"Authorization": f"Bearer {self._secret_key}"}
        url = f"{self.url}/_admin/{path}"
        # A new connection, because the profile s3-strict closes idle ones.
        with urllib3.PoolManager(ca_certs=self.ca_file) as connections:
            response = connections.request(method, url, headers=headers, timeout=60, **options)
        if response.status >= 300:
            raise RuntimeError(f"{method} /_admin/{path}: {response.status} {response.data!r}")
        return json.loads(response.data or "null")


class Emulator(Store, EmulatorControl):
    """s3-emulator. Without `data_directory`, a restart loses every object.

    $BLOBPOOL_STORE_PROCESSES sets --processes, unless an option needs a single process.
    """

    def __init__(
        self,
        log_path: Path,
        *,
        latency: str = "none",
        has_tls: bool = False,
        data_directory: Path | None = None,
        arguments: Sequence[str] = (),
    ) -> None:
        Store.__init__(self, log_path)
        if has_tls:
            self.ca_file, key_file = create_certificate(log_path.with_name("emulator-certificate"))
            self.url = f"https://{self.port.address}"
            arguments = ["--tls-certificate", self.ca_file, "--tls-key", key_file, *arguments]
        EmulatorControl.__init__(self, self.url, SECRET_KEY, self.ca_file)
        self.command = [
            BIN_DIRECTORY / "s3-emulator",
            *("--listen", self.port.address),
            *("--secret-key", SECRET_KEY),
            *("--bucket", BUCKET),
            *("--latency", latency),
            *(("--data-directory", str(data_directory)) if data_directory else ()),
            *arguments,
        ]
        process_count = os.environ.get("BLOBPOOL_STORE_PROCESSES")
        if process_count and _PROCESS_SPECIFIC_OPTIONS.isdisjoint(self.command):
            self.command = [*self.command, "--processes", process_count]

    def start(self) -> None:
        """Returns when the emulator accepts requests."""
        super().start()
        self.wait_until_listening()

    @contextmanager
    def refuse_connections(self) -> Iterator[None]:
        self.send_signal(signal.SIGUSR1)
        wait_until(lambda: not self.port.is_listening(), "the emulator refuses connections")
        yield
        self.send_signal(signal.SIGUSR2)
        self.wait_until_listening()
