"""Runs clusters of real processes on loopback, for the system tests, benchmarks and demo.

    with Cluster(directory, latency="s3") as cluster:
        writers, readers = cluster.start_fleet(4, 20)
        result = writers[0].client.insert_part("events", "all_1_1_0", make_part_files("seed"))
        with cluster.emulator.inject_fault("throttle", probability=0.8):
            readers[0].client.read_part("events", "all_1_1_0", min_position=result.position)

$BLOBPOOL_BIN_DIRECTORY selects the binaries; the default is build/bin.
"""

from harness.cluster import BLOB_PREFIX, POOL_PREFIX, POOL_URL, Cluster, restart_members
from harness.member import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY, Member
from harness.parts import make_part_files
from harness.process import (
    BIN_DIRECTORY,
    ROOT_DIRECTORY,
    ReservedPort,
    ServerProcess,
    bind_to_parent,
    make_environment,
)
from harness.stores import (
    ADMIN_ACCESS_KEY,
    BUCKET,
    SECRET_KEY,
    Emulator,
    EmulatorControl,
    Store,
    make_s3_client,
)
from harness.third_party_stores import Minio
from harness.waiting import map_in_parallel, wait_until

__all__ = [
    "ADMIN_ACCESS_KEY",
    "BIN_DIRECTORY",
    "BLOB_PREFIX",
    "BUCKET",
    "GATEWAY_ACCESS_KEY",
    "GATEWAY_SECRET_KEY",
    "POOL_PREFIX",
    "POOL_URL",
    "ROOT_DIRECTORY",
    "SECRET_KEY",
    "Cluster",
    "Emulator",
    "EmulatorControl",
    "Member",
    "Minio",
    "ReservedPort",
    "ServerProcess",
    "Store",
    "bind_to_parent",
    "make_environment",
    "make_part_files",
    "make_s3_client",
    "map_in_parallel",
    "restart_members",
    "wait_until",
]
