"""The members of a generated pool, and their load."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psutil
from common.fleet import Fleet
from common.load_generator import run_load_generator
from common.reports import print_report

from harness import Cluster, Member, wait_until

WRITER_COUNT = 3
TIMEOUT = 3600


def get_memory_mib(member: Member) -> int:
    return int(psutil.Process(member.pid).memory_info().rss) >> 20


class CollectorFleet(Fleet):
    """Three writers and the readers. The fourth writer is the `loader` inside compact-pool.

    Only writer-0 and the spare, which starts on demand, compete for the collector's lease.
    """

    def __init__(self, cluster: Cluster, reader_count: int, insert_rate: float) -> None:
        self.insert_rate = insert_rate
        names = [f"writer-{index}" for index in range(WRITER_COUNT)]
        writers = [
            cluster.create_member(name, arguments=["--no-gc"] if name != "writer-0" else [])
            for name in names
        ]
        readers = [
            cluster.create_member(f"reader-{i}", follow=["loader", *names], arguments=["--no-gc"])
            for i in range(reader_count)
        ]
        super().__init__(cluster, writers, readers)
        # In a real fleet the readers' checkpoints take no CPU time from the writers or the store.
        for reader in self.readers:
            reader.command = ["nice", "-n", "19", *reader.command]
        self.spare = cluster.create_member("spare")
        self.leader, self.reference_writer, self.observer = self.writers

    def get_status(self) -> Any:
        """Asks a member whose requests count_collector_requests() does not count."""
        self.cluster.store.require_running()
        return self.observer.client.request_json("GET", "/v1/gc")

    def wait_for_round(self, after_generation: int) -> Any:
        def find_round() -> Any:
            rounds = self.get_status()["rounds"]
            return next((entry for entry in rounds if entry["generation"] > after_generation), None)

        report = wait_until(find_round, "a round ends", timeout=TIMEOUT, interval=0.5)
        if report["error"]:
            raise RuntimeError(report["error"])
        return report

    def wait_for_next_round(self) -> Any:
        return self.wait_for_round(self.get_status()["rounds"][-1]["generation"])

    def count_index_entries(self) -> int:
        """Includes the entries of dropped chunks, which cancel only when their runs merge."""

        def inspect_object(key: str) -> Any:
            result = self.cluster.run_cli("inspect", key, *self.cluster.pool_arguments)
            return json.loads(result.stdout)["content"]

        key = inspect_object("pool/state")["collector_state"]["index"]["root"]
        root = inspect_object(f"index/{key['generation']:010}/{key['hash']}")
        return sum(shard["record_count"] for run in root["chunk_runs"] for shard in run["shards"])

    def count_collector_requests(self) -> dict[str, int]:
        """Subtracts the requests of a writer that has the same load, but does not collect."""
        statistics = self.cluster.emulator.get_statistics()["by_access_key"]
        counts: dict[str, int] = {}
        for member, sign in ((self.spare, 1), (self.leader, 1), (self.reference_writer, -1)):
            for kind, count in statistics.get(member.access_key, {}).get("requests", {}).items():
                counts[kind] = counts.get(kind, 0) + sign * count
        return counts

    def count_requests_since(self, earlier_counts: dict[str, int]) -> dict[str, int]:
        counts = self.count_collector_requests()
        return {kind: count - earlier_counts.get(kind, 0) for kind, count in counts.items()}

    @contextmanager
    def run_inserts(self, phase: str) -> Iterator[None]:
        """Inserts, merges and reads real 44 KB parts during the block."""
        arguments = ["small", "--rate", str(self.insert_rate)]
        with run_load_generator(arguments, self.writers, self.readers) as report:
            yield
        print_report(
            f"inserts {phase}",
            **report["acknowledgement"]["all"],
            operations=report["operations"]["insert"],
            wrong_answer_count=report["wrong_answer_count"],
        )
