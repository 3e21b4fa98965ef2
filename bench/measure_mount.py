"""Measures the mount's memory and throughput, on the emulator with its `s3` profile."""

import argparse
import os
import shutil
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil
from common.fill_refs import fill_refs
from common.fleet import sum_metric
from common.measurement import Report, get_peak_memory_mib
from common.reports import print_report, sum_cpu_seconds
from database.shapes import Shape
from database.storage_variants import time_call

from harness import BLOB_PREFIX, Cluster, map_in_parallel
from harness.clickhouse_fleet import Fleet

MIB = 1 << 20
COLUMN_COUNT = 100
PART_MIB = 60
PART_FILE_COUNT = 10
MERGE_TIMEOUT_SECONDS = 1800


def measure_large_part(directory: Path, scale: float) -> Report:
    """Writes a part of 20 GB as a merge does: 1 MiB to each of its open files in turn."""
    round_count = round(20e9 * scale / MIB / COLUMN_COUNT)
    arguments = ["--sample-prefix", BLOB_PREFIX]
    with Cluster(directory, latency="s3", emulator_arguments=arguments) as cluster:
        writer = cluster.start_member("writer", mount=True)
        staging = writer.mount / "t/tmp_p"
        staging.mkdir(parents=True)
        block, start_time = bytearray(os.urandom(MIB)), time.monotonic()
        with ExitStack() as stack:
            paths = [staging / f"c{index}.bin" for index in range(COLUMN_COUNT)]
            streams = [stack.enter_context(path.open("wb", buffering=0)) for path in paths]
            for stream in streams * round_count:
                block[:16] = os.urandom(16)
                stream.write(block)
        rename_seconds = time_call(staging.rename, writer.mount / "t/p")
        size = round_count * COLUMN_COUNT * MIB
        if writer.client.get_part("t", "p").bytes != size:
            raise AssertionError(f"the part does not have size={size}")
        return {
            "gigabytes_per_second": size / 1e9 / (time.monotonic() - start_time),
            "rename_seconds": rename_seconds,
            "peak_memory_mib": get_peak_memory_mib(writer),
        }


def transfer_parts(table: Path, part_count: int) -> None:
    """Writes and drops `part_count` parts, and verifies every second one after its commit."""
    block, buffer = bytearray(os.urandom(MIB)), bytearray(MIB)
    for part_index in range(part_count):
        staging, part = table / "tmp_p", table / f"p{part_index}"
        staging.mkdir(parents=True)
        prefixes = {
            f"c{index}.bin": [os.urandom(16) for _ in range(PART_MIB // PART_FILE_COUNT)]
            for index in range(PART_FILE_COUNT)
        }
        for name, file_prefixes in prefixes.items():
            with (staging / name).open("wb", buffering=0) as stream:
                for prefix in file_prefixes:
                    block[:16] = prefix
                    stream.write(block)
        staging.rename(part)
        for name, file_prefixes in prefixes.items() if part_index % 2 == 0 else ():
            with (part / name).open("rb", buffering=0) as stream:
                for prefix in file_prefixes:
                    block[:16] = prefix
                    if stream.readinto(buffer) != MIB or buffer != block:
                        raise AssertionError(f"file={part / name} differs from the written bytes")
        shutil.rmtree(part.rename(table / "delete_tmp_p"))


def measure_throughput(directory: Path, scale: float) -> Report:
    """32 threads write 20 GB in parts of 60 MiB, and read half of the bytes back, as merges do."""
    thread_count, part_count = 32, 2 * max(1, round(5 * scale))
    arguments = ["--sample-prefix", BLOB_PREFIX, "--etag", "random"]
    with Cluster(directory, latency="s3", emulator_arguments=arguments) as cluster:
        writer = cluster.start_member("writer", mount=True, arguments=["--memory-limit", "4GiB"])
        start_time, start_cpu_seconds = time.monotonic(), sum_cpu_seconds([writer])
        map_in_parallel(
            lambda index: transfer_parts(writer.mount / f"t{index}", part_count),
            range(thread_count),
            thread_count=thread_count,
        )
        seconds = time.monotonic() - start_time
        gigabytes = thread_count * part_count * PART_MIB * MIB / 1e9
        return {
            "write_gigabytes_per_second": gigabytes / seconds,
            "read_gigabytes_per_second": gigabytes / 2 / seconds,
            "cpu_s_per_written_gigabyte": (sum_cpu_seconds([writer]) - start_cpu_seconds)
            / gigabytes,
            "mount_thread_s_per_written_gigabyte": get_mount_thread_seconds(writer.pid) / gigabytes,
            "peak_memory_mib": get_peak_memory_mib(writer),
        }


def get_mount_thread_seconds(pid: int) -> float:
    return sum(
        float(thread.user_time + thread.system_time)
        for thread in psutil.Process(pid).threads()
        if Path(f"/proc/{pid}/task/{thread.id}/comm").read_text().startswith("mount")
    )


def measure_large_merge(directory: Path, scale: float) -> Report:
    """ClickHouse merges 20 GB into one part. Needs 42 GB of memory, and 41 GB of disk space."""
    shape, insert_count = Shape(10, round(10_000_000 * scale)), 50
    with Cluster(directory, latency="s3") as cluster, Fleet(cluster) as fleet:
        arguments = ["--memory-limit", "1GiB", "--cache-size", "1GiB"]
        [server] = fleet.start_servers({"writer": []}, arguments=arguments)
        server.run_query("CREATE DATABASE d")
        shape.create_table(server, "d.t", "SETTINGS max_bytes_to_merge_at_max_space_in_pool=1")
        map_in_parallel(
            lambda index: shape.insert_rows(server, "d.t", index * shape.row_count),
            range(insert_count),
            thread_count=4,
        )
        insert_memory = get_peak_memory_mib(server.member)
        seconds = time_call(server.run_query, "OPTIMIZE TABLE d.t FINAL", MERGE_TIMEOUT_SECONDS)
        size = server.fetch_value("SELECT bytes_on_disk FROM system.parts WHERE active")
        shape.verify_rows(server, "d.t", insert_count)
        return {
            "gigabytes": size / 1e9,
            "merge_seconds": seconds,
            "insert_memory_mib": insert_memory,
            "peak_memory_mib": get_peak_memory_mib(server.member),
            "store_memory_mib": get_peak_memory_mib(cluster.store),
        }


def measure_small_files(directory: Path, scale: float) -> Report:
    """Writes 200,000 files of 100 bytes from one thread, and restarts the member."""
    table_count, file_count = 100, round(2000 * scale)
    with Cluster(directory, latency="s3") as cluster:
        writer = cluster.start_member("writer", mount=True)
        start_time = time.monotonic()
        for table in (writer.mount / f"t{index}" for index in range(table_count)):
            table.mkdir()
            for index in range(file_count):
                (table / str(index)).write_bytes(os.urandom(100))
        (table / "0").rename(table / "last")
        seconds, writer_memory = time.monotonic() - start_time, get_peak_memory_mib(writer)
        restart_seconds = time_call(writer.restart)
        if writer.client.get_status().part_count != table_count * file_count:
            raise AssertionError("files are missing after the restart")
        return {
            "files_per_second": table_count * file_count / seconds,
            "peak_memory_mib": writer_memory,
            "restart_seconds": restart_seconds,
            "restart_memory_mib": get_peak_memory_mib(writer),
        }


def measure_ref_memory(directory: Path, scale: float) -> Report:
    """Starts a member with 2.7 million refs in 1,500 tables, and lists each table on its mount."""
    ref_count, table_count = round(2_700_000 * scale), round(1500 * scale)
    with Cluster(directory, emulator_arguments=["--etag", "random"]) as cluster:
        fill_refs(cluster, "writer", ref_count, table_count)
        cluster.emulator.request_admin("POST", "latency", json={"profile": "s3"})
        report: Report = {}
        for name, has_mount in {"unmounted": False, "mounted": True}.items():
            start_time = time.monotonic()
            member = cluster.start_member("writer", mount=has_mount, arguments=["--no-gc"])
            report[f"{name}_start_s"] = time.monotonic() - start_time
            report[f"{name}_start_mib"] = get_peak_memory_mib(member)
            if not has_mount:
                member.terminate()
                member.erase_disk()
        start_time = time.monotonic()
        listed_count = sum(len(list(os.scandir(table))) for table in member.mount.glob("writer_*"))
        if listed_count != ref_count:
            raise AssertionError(f"listed_count={listed_count}, expected {ref_count}")
        return report | {
            "listing_s": time.monotonic() - start_time,
            "listing_peak_mib": get_peak_memory_mib(member),
            "journal_mib": sum_metric(member, "mount_journal_bytes") / MIB,
            "member_cpu_s": sum_cpu_seconds([member]),
        }


SCENARIOS = {
    "ref_memory": measure_ref_memory,
    "throughput": measure_throughput,
    "large_part": measure_large_part,
    "large_merge": measure_large_merge,
    "small_files": measure_small_files,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print_report(options.scenario, SCENARIOS[options.scenario](Path(directory), options.scale))


if __name__ == "__main__":
    main()
