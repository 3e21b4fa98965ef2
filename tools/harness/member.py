"""One `blobpool serve` process."""

import os
import re
import shutil
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import urllib3

from blobpool import Client, MemberStatus, TransientError
from harness.mounts import detach_mount
from harness.process import BIN_DIRECTORY, ReservedPort, ServerProcess
from harness.stores import make_s3_client
from harness.waiting import wait_until

GATEWAY_ACCESS_KEY = "gateway"
GATEWAY_SECRET_KEY = "gateway-secret-key"


class Member(ServerProcess):
    """`client` retries transient errors; make_client(retry_timeout=0) exposes them."""

    def __init__(
        self,
        name: str,
        state_directory: Path,
        arguments: Sequence[str],
        environment: Mapping[str, str],
        has_gateway: bool,
        has_mount: bool = False,
    ) -> None:
        super().__init__(state_directory.with_name(f"{state_directory.name}.log"))
        self.name = name
        self.state_directory = state_directory
        self._resolved_state_directory = state_directory.resolve()
        self.access_key = environment["AWS_ACCESS_KEY_ID"]
        self._gateway_port = ReservedPort()
        self.gateway_url = self._gateway_port.url
        self.mount = state_directory.with_name(f"{state_directory.name}.mount")
        self.command = [
            *(BIN_DIRECTORY / "blobpool", "serve"),
            *("--member", name),
            *("--listen", self.port.address),
            *("--state-directory", state_directory),
            *(("--gateway-listen", self._gateway_port.address) if has_gateway else ()),
            *(("--mount", self.mount) if has_mount else ()),
            *arguments,
        ]
        self.environment = {
            "BLOBPOOL_GATEWAY_ACCESS_KEY": GATEWAY_ACCESS_KEY,
            "BLOBPOOL_GATEWAY_SECRET_KEY": GATEWAY_SECRET_KEY,
            **environment,
        }
        self.client = self.make_client()
        self._status_client = self.make_client(retry_timeout=0, request_timeout=5)

    def __repr__(self) -> str:
        return f"Member({self.state_directory.name})"

    def make_client(self, **options: Any) -> Client:
        return Client(self.url, **{"token": self.environment.get("BLOBPOOL_TOKEN", ""), **options})

    def make_gateway_client(self, **config: Any) -> Any:
        """Returns a boto3 client of the S3 gateway."""
        return make_s3_client(self.gateway_url, GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, **config)

    def poll_status(self) -> MemberStatus | None:
        """Makes one attempt, and returns None if the process does not answer."""
        try:
            return self._status_client.get_status()
        except TransientError:
            return None

    def is_ready(self, query: str = "") -> bool:
        """A live member with a mount is ready only once that is mounted."""
        if "--mount" not in self.command and not query:
            return True
        return urllib3.request("GET", f"{self.url}/readyz?{query}", retries=False).status == 200

    def wait_for_state(self, state: str, timeout: float = 90) -> MemberStatus:
        def get_matching_status() -> MemberStatus | None:
            self.require_running()
            status = self.poll_status()
            if not status or status.state != state:
                return None
            return status if state != "live" or self.is_ready() else None

        return wait_until(get_matching_status, f"{self} is {state}", timeout=timeout, interval=0.02)

    def wait_until_live(self, timeout: float = 90) -> MemberStatus:
        return self.wait_for_state("live", timeout)

    def wait_for_successor(self) -> None:
        wait_until(lambda: self.client.get_status().has_successor, f"{self} has a successor")

    def wait_for_witnesses(self, peer_count: int) -> None:
        def get_witness_count() -> int:
            token = self.environment.get("BLOBPOOL_TOKEN")
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            metrics = urllib3.request("GET", f"{self.url}/metrics", headers=headers).data
            return int(re.findall(rb"(?m)^blobpool_witnesses\S* (\d+)", metrics)[0])

        wait_until(lambda: get_witness_count() == peer_count, f"{self} has {peer_count} witnesses")

    def find_register_segment(self) -> Path | None:
        """Returns the file of the witness registers, which begins with its owner's path."""
        owner = os.fsencode(self._resolved_state_directory) + b"\0"
        for path in Path("/dev/shm").glob(f"blobpool-registers-*-{os.geteuid()}-*"):
            with suppress(FileNotFoundError):
                if path.read_bytes().startswith(owner):
                    return path
        return None

    def erase_shared_memory(self) -> None:
        """As a reboot does."""
        if segment := self.find_register_segment():
            segment.unlink(missing_ok=True)

    def erase_disk(self) -> None:
        """As the loss of the machine does."""
        self.erase_shared_memory()
        shutil.rmtree(self.state_directory, ignore_errors=True)

    def restart(
        self, *, empty_disk: bool = False, wait: bool = True, keep_mount: bool = False
    ) -> None:
        """Kills the process if it is running, and starts it on the same port.

        Without `keep_mount` the mount ends, as in a reboot, so only what is durable remains.
        """
        self.kill()
        if self._runs and "--mount" in self.command and not keep_mount:
            detach_mount(Path(self.command[self.command.index("--mount") + 1]))
        if empty_disk:
            self.erase_disk()
        self.start()
        if wait:
            self.wait_until_live()

    def close(self) -> None:
        super().close()
        self.erase_shared_memory()
        detach_mount(self.mount)
        self._gateway_port.close()
        self.client.close()
        self._status_client.close()
