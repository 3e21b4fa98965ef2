"""A store, a pool in it and its members, each a separate process."""

import os
import subprocess
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from harness.member import Member
from harness.process import BIN_DIRECTORY, ServerProcess, make_environment
from harness.stores import BUCKET, Emulator, Store
from harness.third_party_stores import THIRD_PARTY_STORES

POOL_PREFIX = "pool"
POOL_URL = f"s3://{BUCKET}/{POOL_PREFIX}"
BLOB_PREFIX = f"{POOL_PREFIX}/blobs/"


class EmulatorRequiredError(TypeError):
    """The cluster's store is not the emulator."""


class Cluster:
    """A context manager that starts the store and initializes the pool.

    On exit it kills every process that it started, prints the logs if the block raised, and raises
    if a process crashed or a sanitizer reported. `lease_ttl` and `gc_grace` are durations such as
    "5s", or None for the pool's defaults. `is_persistent` lets the emulator survive a restart.
    `store` is "emulator", a key of THIRD_PARTY_STORES, or a running store, which stays running.

    $BLOBPOOL_STORE_LATENCY overrides `latency`, and $BLOBPOOL_STORE_TLS=1 sets `has_store_tls`.
    """

    def __init__(
        self,
        directory: Path,
        *,
        store: str | Store = "emulator",
        latency: Literal["none", "s3", "s3-strict"] = "none",
        has_store_tls: bool = bool(os.environ.get("BLOBPOOL_STORE_TLS")),
        lease_ttl: str | None = None,
        gc_grace: str | None = None,
        is_persistent: bool = False,
        emulator_arguments: Sequence[str] = (),
        initialize: bool = True,
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.members: list[Member] = []
        self.store: Store
        self._owns_store = isinstance(store, str)
        if isinstance(store, Store):
            self.store = store
        elif store != "emulator":
            self.store = THIRD_PARTY_STORES[store](directory / "store.log", directory / "store")
        else:
            self.store = Emulator(
                directory / "store.log",
                latency=os.environ.get("BLOBPOOL_STORE_LATENCY", latency),
                has_tls=has_store_tls,
                data_directory=directory / "store" if is_persistent else None,
                arguments=emulator_arguments,
            )
        self.pool_arguments = ["--pool", POOL_URL, "--endpoint", self.store.url]
        self._should_initialize = initialize
        self._settings = [
            *(("--lease-ttl", lease_ttl) if lease_ttl else ()),
            *(("--gc-grace", gc_grace) if gc_grace else ()),
        ]

    def __enter__(self) -> "Cluster":
        try:
            if self._owns_store:
                self.store.start()
            if self._should_initialize:
                self.initialize_pool()
        except BaseException:
            self._close_processes()
            raise
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        self._close_processes()
        if exception_type and issubclass(exception_type, Exception):
            print(self.format_logs(), file=sys.stderr)
        reports = [process.find_crash_report() for process in self._list_processes()]
        if any(reports):
            raise AssertionError("a process crashed:\n" + "\n".join(filter(None, reports)))

    @property
    def emulator(self) -> Emulator:
        if not isinstance(self.store, Emulator):
            raise EmulatorRequiredError("faults and statistics require store='emulator'")
        return self.store

    def initialize_pool(self) -> None:
        self.run_cli("init", *self.pool_arguments, *self._settings)

    def create_member(
        self,
        name: str,
        *,
        follow: Iterable[str] = (),
        gateway: bool = False,
        mount: bool = False,
        arguments: Sequence[str] = (),
        environment: Mapping[str, str] | None = None,
    ) -> Member:
        """Returns a member that is not started. Its access key on the emulator is its name.

        A repeated `name` gives a standby, with its own directory and the access key NAME-2.
        """
        instance_count = sum(member.name == name for member in self.members)
        instance_name = f"{name}-{instance_count + 1}" if instance_count else name
        follow_arguments = [argument for rule in follow for argument in ("--follow", rule)]
        member = Member(
            name,
            self.directory / instance_name,
            [*self.pool_arguments, *follow_arguments, *arguments],
            {**self.store.get_credentials(instance_name), **(environment or {})},
            gateway,
            mount,
        )
        self.members.append(member)
        return member

    def start_member(
        self,
        name: str,
        *,
        follow: Iterable[str] = (),
        gateway: bool = False,
        mount: bool = False,
        arguments: Sequence[str] = (),
        environment: Mapping[str, str] | None = None,
        state: str = "live",
    ) -> Member:
        """Creates and starts a member, and waits until it is in `state`."""
        member = self.create_member(
            name,
            follow=follow,
            gateway=gateway,
            mount=mount,
            arguments=arguments,
            environment=environment,
        )
        member.start()
        member.wait_for_state(state)
        return member

    def start_fleet(
        self,
        writer_count: int,
        reader_count: int,
        *,
        gateway: bool = False,
        arguments: Sequence[str] = (),
    ) -> tuple[list[Member], list[Member]]:
        """Returns live members writer-N and reader-N. Every reader follows every writer."""
        writer_names = [f"writer-{index}" for index in range(writer_count)]
        writers = [
            self.create_member(name, gateway=gateway, arguments=arguments) for name in writer_names
        ]
        readers = [
            self.create_member(
                f"reader-{index}", follow=writer_names, gateway=gateway, arguments=arguments
            )
            for index in range(reader_count)
        ]
        restart_members(writers + readers)
        return writers, readers

    def run_cli_on_terminal(
        self, answer: str, *arguments: str | Path
    ) -> subprocess.CompletedProcess[str]:
        """Runs `blobpool` with a terminal as its standard input, which has the line `answer`."""
        controller, terminal = os.openpty()
        with os.fdopen(controller, "w") as terminal_input, os.fdopen(terminal):
            print(answer, file=terminal_input, flush=True)
            return self.run_cli(*arguments, check=False, stdin=terminal)

    def run_cli(
        self,
        *arguments: str | Path,
        check: bool = True,
        environment: Mapping[str, str] | None = None,
        timeout: float = 300,
        stdin: int = subprocess.DEVNULL,
    ) -> subprocess.CompletedProcess[str]:
        """Runs `blobpool` with the store's credentials. `check` requires exit status 0."""
        result = subprocess.run(
            [BIN_DIRECTORY / "blobpool", *arguments],
            env=make_environment({**self.store.get_credentials(), **(environment or {})}),
            stdin=stdin,
            capture_output=True,
            text=True,
            errors="surrogateescape",
            timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"blobpool {arguments}: exit status {result.returncode}\n"
                f"{result.stdout}{result.stderr}"
            )
        return result

    def format_logs(self) -> str:
        return "\n".join(process.format_log_tail() for process in self._list_processes())

    def _close_processes(self) -> None:
        for process in self._list_processes():
            if self._owns_store or process is not self.store:
                process.close()

    def _list_processes(self) -> list[ServerProcess]:
        return [*self.members, self.store]


def restart_members(members: Sequence[Member], *, empty_disk: bool = False) -> None:
    """Kills all `members`, then starts them together and waits until each is live."""
    for member in members:
        member.kill()
    for member in members:
        member.restart(empty_disk=empty_disk, wait=False)
    for member in members:
        member.wait_until_live()
