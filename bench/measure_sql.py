"""Sustained SQL inserts with their merges, TTL drops, the collector and queries of fresh rows.

Each byte is merged three times. Without --rate, clients insert as fast as the merges keep up.
Every answer is verified, and every request to the store is counted.
"""

import argparse
import re
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from common.fleet import fetch_metrics, repeat_in_background, sum_samples
from common.measurement import Report
from common.reports import ProcessGroups, measure_cores, print_report
from database.arrivals import Operation, Sample, run_arrivals, time_operation
from database.phases import SECONDS_PER_MONTH, measure_steady_state
from database.storage_variants import configure_direct_storage
from database.sustained_load import PARTS_PER_MERGE, SustainedLoad

from harness import Cluster, EmulatorControl, Member, wait_until
from harness.clickhouse import ClickHouse
from harness.clickhouse_fleet import Fleet, Server

STORAGE_KINDS = ["pool", "s3_cached", "local"]
DEFAULT_MERGE_THREAD_COUNT = 16
MAX_MERGES_PER_THREAD = 1.25
FILE_BYTES_EVENT = "WriteBufferFromFileDescriptorWriteBytes"
STORM_SECONDS, STORM_FAILURE_PROBABILITY, SECONDS_AFTER_FAULT = 40, 0.8, 5
# S3's connections do not delay each other. A thread that computes MD5 receives only 0.5 GB/s, and
# its other connections wait meanwhile.
EMULATOR_ARGUMENTS = ["--etag", "random", "--threads", "256"]


def start_closed_loop(
    stack: ExitStack, load: SustainedLoad, samples: list[Sample], options: argparse.Namespace
) -> None:
    """Each client inserts whenever the merges are not behind.

    The backlog includes the merges that the running inserts will cause. Otherwise all clients would
    start at once, and then leave the merge threads idle while they wait for their commits.
    """
    max_backlog = MAX_MERGES_PER_THREAD * options.merge_threads * len(load.writers)
    lock = threading.Lock()
    pending_merge_count = started_count = counted_count = 0

    def poll_merges() -> None:
        nonlocal pending_merge_count, counted_count
        ended_count = sum(sample.kind == "insert" for sample in list(samples))
        merge_count = load.count_pending_merges()
        with lock:
            pending_merge_count, counted_count = merge_count, ended_count

    def run_client() -> None:
        nonlocal started_count
        with lock:
            if (
                pending_merge_count + (started_count - counted_count) / PARTS_PER_MERGE
                > max_backlog
            ):
                return
            started_count += 1
        samples.append(time_operation("insert", load.insert_part, time.monotonic()))

    stack.enter_context(repeat_in_background(poll_merges, 0.2))
    client_count = options.clients * len(load.writers)
    stack.enter_context(repeat_in_background(run_client, 0.02, client_count))


def measure_interval(
    load: SustainedLoad, samples: list[Sample], emulator: EmulatorControl, seconds: float
) -> Report:
    initial_events, insert_count = load.count_events(), load.insert_count
    start_time = time.monotonic()
    report = measure_steady_state(samples, emulator, seconds)
    seconds = time.monotonic() - start_time
    insert_count = max(1, load.insert_count - insert_count)
    events = load.count_events() - initial_events
    bytes_per_second = insert_count * load.shape.get_insert_size() / seconds
    return {
        "inserted_mb_per_s": bytes_per_second / 1e6,
        "merges_per_row": events["MergedRows"] / (insert_count * load.shape.row_count),
        # This includes the merges. It does not depend on how many of them end within the interval.
        "written_mb_per_s": events[
            "WriteBufferFromS3Bytes" if events["WriteBufferFromS3Bytes"] else FILE_BYTES_EVENT
        ]
        / seconds
        / 1e6,
        "usd_per_tb": report["usd_per_month"] / SECONDS_PER_MONTH / bytes_per_second * 1e12,
        # These are averages of the threads that merge, and that are in a write or a read.
        "merging_threads": events["MergeMutateBackgroundExecutorTaskExecuteStepMicroseconds"]
        / 1e6
        / seconds,
        "writing_threads": events["DiskWriteElapsedMicroseconds"] / 1e6 / seconds,
        "reading_threads": events["DiskReadElapsedMicroseconds"] / 1e6 / seconds,
        **report,
        "pending_merge_count": load.count_pending_merges(),
        "active_part_count": load.count_active_parts(),
        "bucket_gb": emulator.get_statistics()["stored_bytes"] / 1e9,
    }


def measure_mount(member: Member, measure: Callable[[], Report]) -> Report:
    """Adds to the result of `measure` the mount's calls, and the load of the busiest thread."""

    def get_thread_times() -> dict[str, list[int]]:
        """Returns the nanoseconds that each thread has run, and has waited for a core."""
        paths = Path(f"/proc/{member.pid}/task").glob("*/schedstat")
        return {path.parent.name: [*map(int, path.read_text().split()[:2])] for path in paths}

    initial_metrics, initial_times = fetch_metrics(member), get_thread_times()
    start_time = time.monotonic()
    report = measure()
    metrics, thread_times = fetch_metrics(member), get_thread_times()
    seconds = time.monotonic() - start_time

    def get_increase(name: str) -> float:
        return sum_samples(metrics, name) - sum_samples(initial_metrics, name)

    report["mount_calls_per_s"] = get_increase("mount_calls_total") / seconds
    # An INSERT waits for its commit in an fsync, and a merge in a setattr.
    for label, call in [("insert_commit", "fsync"), ("merge_commit", "setattr"), ("write",) * 2]:
        call_seconds = get_increase(f'mount_call_seconds_total{{call="{call}"')
        report[f"pending_{label}_count"] = call_seconds / seconds
    report["busiest_thread_running"], report["busiest_thread_runnable"] = max(
        [(end - start) / 1e9 / seconds for start, end in zip(initial, final, strict=True)]
        for thread_id, initial in initial_times.items()
        if (final := thread_times.get(thread_id))
    )
    uploaded_gb_per_s = report["uploaded_mb_per_s"] / 1e3
    report["member_cpu_s_per_gb"] = report["writer_member_cores"] / uploaded_gb_per_s
    return report


def measure_faults(load: SustainedLoad, writer: Server, emulator: EmulatorControl) -> Report:
    """Throttles the store, and then kills `writer` with its member, while the load continues."""

    def wait_for_inserts() -> float:
        start_time, insert_count = time.monotonic(), load.insert_count
        wait_until(lambda: load.insert_count > insert_count, "an insert succeeds", timeout=60)
        recovery_seconds = time.monotonic() - start_time
        time.sleep(SECONDS_AFTER_FAULT)
        return recovery_seconds

    with emulator.inject_fault("throttle", probability=STORM_FAILURE_PROBABILITY):
        time.sleep(STORM_SECONDS)
    report = {"storm_recovery_s": wait_for_inserts()}
    report["storm_lapse_count"] = sum_samples(fetch_metrics(writer.member), "lease_lapses_total")
    start_time = time.monotonic()
    writer.restart_with_member(empty_disk=True)
    report["kill_recovery_s"] = time.monotonic() - start_time + wait_for_inserts()
    return report | {"verified_insert_count": load.verify_all_inserts()}


@contextmanager
def run_load(load: SustainedLoad, options: argparse.Namespace) -> Iterator[list[Sample]]:
    """The block starts after the warm-up."""
    samples: list[Sample] = []
    load.create_tables(options.table_setting or [])
    with ExitStack() as stack:
        if options.rate:
            insert_rate = {"insert": options.rate * 1e6 / load.shape.get_insert_size()}
            stack.enter_context(run_arrivals({"insert": load.insert_part}, insert_rate, samples))
        else:
            start_closed_loop(stack, load, samples, options)
        reads: dict[str, Operation] = {"query": load.query_recent_rows, "lag": load.measure_lag}
        rates = {"query": options.query_rate, "lag": options.lag_rate if load.readers else 0}
        stack.enter_context(run_arrivals(reads, rates, samples))
        time.sleep(options.warm_up)
        yield samples
    load.verify_recent_inserts()


def measure_storage(kind: str, column_count: int, options: argparse.Namespace) -> Report:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(
            Cluster(directory, latency="s3", gc_grace="5s", emulator_arguments=EMULATOR_ARGUMENTS)
        )
        groups: ProcessGroups = {"store": [cluster.store]}
        writers: list[ClickHouse] = []
        readers: list[ClickHouse] = []
        pool_writers: list[Server] = []
        if kind == "pool":
            pool_writers, pool_readers = stack.enter_context(
                Fleet(cluster)
            ).start_writers_and_readers(
                options.writers, options.readers, arguments=["--cache-size", "20GiB"]
            )
            writers += pool_writers
            readers += pool_readers
            groups["writer_member"] = [server.member for server in pool_writers]
            groups["reader_member"] = [server.member for server in pool_readers]
        else:
            for index in range(options.writers):
                server = ClickHouse(directory / f"writer-{index}")
                if kind != "local":
                    configure_direct_storage(server, cluster.store.url, kind)
                writers.append(stack.enter_context(server))
        if options.merge_threads != DEFAULT_MERGE_THREAD_COUNT:
            for writer in writers:
                size = f"<background_pool_size>{options.merge_threads}</background_pool_size>"
                writer.write_configuration("merges", f"<clickhouse>{size}</clickhouse>")
                writer.restart()
        groups |= {"writer": writers, "reader": readers}
        load = SustainedLoad(
            writers, readers, options.tables, column_count, options.ttl, options.insert_size
        )
        samples = stack.enter_context(run_load(load, options))

        def measure() -> Report:
            return measure_cores(
                groups, lambda: measure_interval(load, samples, cluster.emulator, options.duration)
            )

        if not pool_writers:
            return measure()
        report = measure_mount(pool_writers[0].member, measure)
        if options.faults:
            report |= measure_faults(load, pool_writers[0], cluster.emulator)
        return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--storage", choices=STORAGE_KINDS, action="append", help="default: all")
    parser.add_argument("--columns", type=int, action="append", help="default: 10 and 100")
    parser.add_argument("--writers", type=int, default=1)
    parser.add_argument("--readers", type=int, default=2, help="only the pool has readers")
    parser.add_argument("--tables", type=int, default=4)
    parser.add_argument("--table-setting", action="append", metavar="NAME=VALUE")
    parser.add_argument(
        "--merge-threads", type=int, default=DEFAULT_MERGE_THREAD_COUNT, help="per writer"
    )
    parser.add_argument("--rate", type=float, help="of inserts in MB/s, open loop")
    parser.add_argument("--clients", type=int, default=8, help="per writer, without --rate")
    parser.add_argument("--query-rate", type=float, default=20, help="per second")
    parser.add_argument("--lag-rate", type=float, default=2, help="probes per second")
    parser.add_argument("--insert-size", type=int, default=60_000_000, help="in bytes")
    parser.add_argument("--ttl", type=int, default=30, help="of a row, in seconds")
    parser.add_argument("--warm-up", type=float, default=40, help="in seconds")
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument(
        "--faults", action="store_true", help="then a storm and a kill; --ttl must exceed the run"
    )
    parser.add_argument("--figures", metavar="REGEX", default="", help="prints only these")
    options = parser.parse_args()
    for column_count in options.columns or [10, 100]:
        for kind in options.storage or STORAGE_KINDS:
            report = measure_storage(kind, column_count, options)
            figures = {name: report[name] for name in report if re.search(options.figures, name)}
            print_report(f"{column_count} columns {kind}", figures)


if __name__ == "__main__":
    main()
