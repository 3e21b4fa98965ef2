"""An S3 server as its clients see it: the emulator, or a member's gateway."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.member import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, Member
from harness.process import make_environment
from harness.stores import ADMIN_ACCESS_KEY, SECRET_KEY, Store, make_s3_client


@dataclass(frozen=True)
class S3Endpoint:
    url: str
    access_key: str
    secret_key: str

    @classmethod
    def from_store(cls, store: Store, access_key: str = ADMIN_ACCESS_KEY) -> "S3Endpoint":
        return cls(store.url, access_key, SECRET_KEY)

    @classmethod
    def from_gateway(cls, member: Member) -> "S3Endpoint":
        return cls(member.gateway_url, GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY)

    def make_client(self, **config: Any) -> Any:
        return make_s3_client(self.url, self.access_key, self.secret_key, **config)

    def make_rclone_path(self, path: str) -> str:
        """Returns `path`, which is BUCKET/PREFIX, with a connection string for this server."""
        credentials = f"access_key_id={self.access_key},secret_access_key={self.secret_key}"
        return f":s3,provider=Other,endpoint='{self.url}',{credentials}:{path}"

    def run_s5cmd(self, *arguments: str | Path) -> str:
        return self.run_cli("s5cmd", *arguments)

    def run_cli(self, program: str | Path, *arguments: str | Path) -> str:
        """Runs a program that takes --endpoint-url and credentials as the AWS CLI does."""
        credentials = {
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
        }
        return _run_tool([program, "--endpoint-url", self.url, *arguments], credentials)


def run_rclone(*arguments: str | Path) -> str:
    return _run_tool(["rclone", "--config", os.devnull, "--retries", "1", *arguments], {})


def _run_tool(command: list[str | Path], variables: dict[str, str]) -> str:
    """Returns the standard output, or raises if the exit status is not 0."""
    environment = make_environment(variables)
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
    if result.returncode != 0:
        raise RuntimeError(f"{command}: exit status {result.returncode}\n{result.stderr}")
    return result.stdout
