"""The kinds of storage that a benchmark compares."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from harness import BUCKET, SECRET_KEY, EmulatorControl
from harness.clickhouse import ClickHouse
from harness.clickhouse_fleet import Fleet, Server

# The pool's generated profile processes views in parallel too.
_DIRECT_PROFILE = """<clickhouse><profiles><default>
  <enable_filesystem_cache_on_write_operations>1</enable_filesystem_cache_on_write_operations>
  <parallel_view_processing>1</parallel_view_processing>
</default></profiles></clickhouse>"""


@dataclass
class StorageVariant:
    """A server with the database d, whose default storage is of the kind `name`.

    `name` is "pool", "local", "s3", "s3_cached" or "s3_plain_rewritable". It is also the variant's
    access key on the emulator. "pool_deferred" has --clickhouse-deferred-deduplication.
    """

    name: str
    server: ClickHouse
    fleet: Fleet
    follower: Server | None = None

    def count_requests(self, method: str) -> int:
        counts = self.fleet.cluster.emulator.get_statistics()["by_access_key"].get(self.name)
        return int(counts["requests"][method]) if counts else 0

    def clear_caches(self) -> None:
        """Restarts the server without cached table data."""
        if isinstance(self.server, Server):
            self.server.stop_with_member()
            self.server.restart_with_member(empty_disk=True)
        else:
            self.server.run_query("SYSTEM DROP FILESYSTEM CACHE")
            self.server.restart()


def configure_direct_storage(
    server: ClickHouse, store_url: str, kind: str, cache_mib: int = 20 * 1024
) -> None:
    """Makes a prefix of the bucket the default storage of `server`. `kind` is a variant's name."""
    cache_disk = f"""<cached><type>cache</type><disk>bucket</disk>
      <max_size>{cache_mib}Mi</max_size><path>{server.directory}/state/cache/</path>
      <cache_on_write_operations>1</cache_on_write_operations></cached>"""
    server.write_configuration("storage", _DIRECT_PROFILE, "users.d")
    server.write_configuration(
        "storage",
        f"""<clickhouse><storage_configuration>
          <disks>
            <bucket>
              <type>{kind.removesuffix("_cached")}</type><region>us-east-1</region>
              <endpoint>{store_url}/{BUCKET}/{server.directory.name}/</endpoint>
              <use_environment_credentials>0</use_environment_credentials>
              <access_key_id>{kind}</access_key_id>
              <secret_access_key>{SECRET_KEY}</secret_access_key>
            </bucket>
            {cache_disk if kind == "s3_cached" else ""}
          </disks>
          <policies><direct><volumes><main>
            <disk>{"cached" if kind == "s3_cached" else "bucket"}</disk>
          </main></volumes></direct></policies>
        </storage_configuration>
        <merge_tree><storage_policy>direct</storage_policy></merge_tree></clickhouse>""",
    )


@contextmanager
def start_variants(
    fleet: Fleet, *names: str, has_follower: bool = False
) -> Iterator[list[StorageVariant]]:
    """With `has_follower`, a second server follows the variants "pool" and "pool_deferred"."""
    variants = []
    with ExitStack() as stack:
        for name in names:
            server: ClickHouse
            follower = None
            if name.startswith("pool") and has_follower:
                server, follower = fleet.start_servers(
                    {name: [], f"{name}_follower": [name]},
                    arguments=["--clickhouse-deferred-deduplication"] * (name == "pool_deferred"),
                )
            elif name == "pool":
                [server] = fleet.start_servers({name: []})
            else:
                server = ClickHouse(fleet.cluster.directory / name)
                if name != "local":
                    configure_direct_storage(server, fleet.cluster.store.url, name)
                stack.enter_context(server)
            server.run_query("CREATE DATABASE d")
            variants.append(StorageVariant(name, server, fleet, follower))
        yield variants


@contextmanager
def suspend_latency(emulator: EmulatorControl) -> Iterator[None]:
    """For a benchmark's preparation. Afterwards the profile is $BLOBPOOL_STORE_LATENCY, or `s3`."""
    emulator.request_admin("POST", "latency", json={"profile": "none"})
    yield
    profile = os.environ.get("BLOBPOOL_STORE_LATENCY", "s3")
    emulator.request_admin("POST", "latency", json={"profile": profile})


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time
