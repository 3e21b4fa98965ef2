"""Measures the collector on a generated pool, with 23 live members and the `s3` latency profile.

The pool is in the emulator's compact form: manifests, heads, logs and the index are real, and the
other blobs have only a key and a size. Twenty readers have a ref to every part. Each phase prints
one line. 100 million blobs need 40 GB of memory, and 1 GB for each running reader.
"""

import argparse
import time

from collector import phases
from collector.fleet import CollectorFleet
from collector.timeline import record_samples
from common.compact_pool import TARGET_GRACE_SECONDS, TARGET_MERGE_RATE, start_compact_pool

from harness import Cluster, restart_members

# The time for all members to reach a new generation.
BARRIER_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blobs", type=float, default=1e6, help="reachable blobs, such as 1e8")
    parser.add_argument("--orphan-share", type=float, default=0.05)
    parser.add_argument("--readers", type=int, default=20, help="namespaces with every part")
    parser.add_argument("--stopped-readers", type=int, default=0, help="those without a process")
    parser.add_argument("--grace-seconds", type=float, default=30)
    parser.add_argument("--rounds", type=int, default=5, help="incremental rounds to measure")
    parser.add_argument("--insert-rate", type=float, default=100, help="real parts per second")
    parser.add_argument("--baseline-seconds", type=float, default=60)
    parser.add_argument("--idle-rounds", type=int, default=0, help="instead of the other phases")
    parser.add_argument("--full-only", action="store_true", help="stop after the full round")
    parser.add_argument("--kill-leader", action="store_true", help="halfway through the full round")
    parser.add_argument("--fsck", action="store_true", help="check the pool at the end")
    return parser.parse_args()


def run_phases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    fleet = CollectorFleet(
        cluster, arguments.readers - arguments.stopped_readers, arguments.insert_rate
    )
    cluster.run_cli("gc", "pause", *cluster.pool_arguments)
    restart_members(fleet.members)
    if arguments.idle_rounds:
        phases.measure_idle_rounds(fleet, arguments.idle_rounds)
        return
    with fleet.run_inserts("without the collector"):
        time.sleep(arguments.baseline_seconds)
    with record_samples(fleet) as timeline:
        phases.measure_full_round(fleet, timeline, arguments.kill_leader)
        if arguments.full_only:
            return
        with fleet.run_inserts("during deletes and incremental rounds"):
            phases.measure_backlog(fleet)
            phases.measure_incremental_rounds(fleet, timeline, arguments.rounds)
    phases.measure_filter_memory(fleet)
    phases.check_fleet(fleet, timeline)
    if arguments.fsck:
        phases.measure_fsck(fleet)


def main() -> None:
    arguments = parse_arguments()
    acceleration = max(1, TARGET_GRACE_SECONDS / (arguments.grace_seconds + BARRIER_SECONDS))
    options = {
        "blob-count": int(arguments.blobs),
        "orphan-count": int(arguments.blobs * arguments.orphan_share),
        "reader-count": arguments.readers,
        "grace-seconds": arguments.grace_seconds,
        "accelerated-merge-rate": TARGET_MERGE_RATE * acceleration,
    }
    with start_compact_pool(options) as cluster:
        run_phases(cluster, arguments)


if __name__ == "__main__":
    main()
