"""Starts a cluster whose store is `compact-pool`, an emulator with a generated pool."""

import os
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from harness import BIN_DIRECTORY, BUCKET, POOL_PREFIX, SECRET_KEY, Cluster, wait_until

TARGET_MERGE_RATE = 120_000 / 3600
TARGET_GRACE_SECONDS = 300


@contextmanager
def start_compact_pool(options: Mapping[str, object]) -> Iterator[Cluster]:
    """`options` are flags of `compact-pool`, without the leading dashes."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), initialize=False)
        defaults = {
            "listen": cluster.store.port.address,
            "secret-key": SECRET_KEY,
            "bucket": BUCKET,
            "prefix": POOL_PREFIX,
            "latency": os.environ.get("BLOBPOOL_STORE_LATENCY", "s3"),
            "grace-seconds": TARGET_GRACE_SECONDS,
            "merge-rate": TARGET_MERGE_RATE,
            "accelerated-merge-rate": TARGET_MERGE_RATE,
        }
        flags = [f"--{name}={value}" for name, value in {**defaults, **options}.items()]
        cluster.store.command = [BIN_DIRECTORY / "compact-pool", *flags]

        def is_generated() -> bool:
            cluster.store.require_running()
            return "garbage_age" in cluster.store.read_log()

        with cluster:
            wait_until(is_generated, "the pool is generated", timeout=600)
            yield cluster
