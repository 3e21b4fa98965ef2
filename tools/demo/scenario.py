"""The steps of the demo. Each prints only what it has measured, and raises on a wrong answer."""

import time
from collections import Counter
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path

from blobpool import Drop, TransientError
from demo.display import format_bytes, format_latencies, print_heading, print_result, show_progress
from harness import BLOB_PREFIX, Cluster, Member, map_in_parallel, wait_until

LEASE_TTL_SECONDS = 10
_WRITER_COUNT = 4
_READER_COUNT = 20
_PARTS_PER_SECOND = 33
_THROTTLE_SECONDS = 6
_MAX_COLLECTION_ROUNDS = 10


@dataclass(frozen=True)
class Part:
    table: str
    name: str
    directory: Path

    @cached_property
    def files(self) -> dict[str, bytes]:
        return {path.name: path.read_bytes() for path in self.directory.iterdir()}


def list_local_parts(directory: Path) -> list[Part]:
    paths = sorted(directory.glob("*/*"), key=lambda path: (path.name, path))
    return [Part(path.parent.name, path.name, path) for path in paths]


class Scenario:
    def __init__(self, cluster: Cluster, data_directory: Path) -> None:
        self._cluster = cluster
        self._inserted_parts = list_local_parts(data_directory / "inserted")
        self._merged_parts = list_local_parts(data_directory / "merged")
        self._readers: list[Member] = []
        self._writers: list[Member] = []
        self._writer_by_table: dict[str, Member] = {}

    def run(self) -> None:
        self._start_members()
        self._insert_parts()
        self._read_replicas()
        self._merge_parts()
        self._insert_duplicates()
        self._kill_writer()
        self._throttle_bucket()
        self._refuse_all_requests()
        self._drop_and_collect()

    def _start_members(self) -> None:
        print_heading(f"1. Start {_WRITER_COUNT} writers and {_READER_COUNT} readers on one bucket")
        start_time = time.monotonic()
        self._writers, self._readers = self._cluster.start_fleet(_WRITER_COUNT, _READER_COUNT)
        for part, writer in zip(self._merged_parts, self._writers, strict=True):
            self._writer_by_table[part.table] = writer
        print_result("store", "s3-emulator, with the latency of Amazon S3")
        print_result("all processes live", f"after {time.monotonic() - start_time:.1f} s")

    def _insert_parts(self) -> None:
        parts = self._inserted_parts
        row_count = sum(int(part.files["count.txt"]) for part in parts)
        print_heading(f"2. Insert {len(parts)} Parquet parts ({row_count:,} rows)")
        start_time = time.monotonic()

        def insert_part(index: int) -> tuple[float, float]:
            part, reader = parts[index], self._readers[index % _READER_COUNT]
            scheduled_time = start_time + index / _PARTS_PER_SECOND
            time.sleep(max(0, scheduled_time - time.monotonic()))
            client = self._writer_by_table[part.table].client
            position = client.insert_part(part.table, part.name, part.directory).position
            acknowledged_time = time.monotonic()
            reader.client.list_parts(part.table, min_position=position)
            return acknowledged_time - scheduled_time, time.monotonic() - acknowledged_time

        latencies, lags = zip(*map_in_parallel(insert_part, range(len(parts))), strict=True)
        print_result("durable after", format_latencies(latencies))
        print_result("replica lag", format_latencies(lags))

    def _read_replicas(self) -> None:
        print_heading("3. Read every part on every reader")
        byte_count = self._verify_parts(self._inserted_parts, self._readers)
        print_result("compared with originals", f"{format_bytes(byte_count)}, all equal")
        self._print_sizes()

    def _merge_parts(self) -> None:
        print_heading("4. Merge the parts of each table, atomically")

        def merge_table(merged: Part) -> None:
            sources = [part.name for part in self._inserted_parts if part.table == merged.table]
            client = self._writer_by_table[merged.table].client
            client.insert_part(merged.table, merged.name, merged.directory, replace=sources)

        map_in_parallel(merge_table, self._merged_parts)
        self._verify_parts(self._merged_parts, self._readers)
        counts = {reader.client.get_status().part_count for reader in self._readers}
        print_result("parts on each reader", ", ".join(map(str, sorted(counts))))

    def _insert_duplicates(self) -> None:
        print_heading("5. Insert the same data again, each table on another writer")
        copies = [replace(part, table=f"{part.table}_copy") for part in self._merged_parts]
        initial_bytes = self._cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_received"]
        for part, writer in zip(copies, self._writers[::-1], strict=True):
            writer.client.insert_part(part.table, part.name, part.directory)
        final_bytes = self._cluster.emulator.get_statistics(BLOB_PREFIX)["bytes_received"]
        print_result("inserted", format_bytes(self._verify_parts(copies, self._readers[:1])))
        print_result("uploaded", format_bytes(final_bytes - initial_bytes))

    def _kill_writer(self) -> None:
        part = self._merged_parts[0]
        writer = self._writer_by_table[part.table]
        print_heading(f"6. kill -9 {writer.name}")
        writer.kill()
        self._verify_parts([part], self._readers)
        print_result("while it is down", f"all {_READER_COUNT} readers serve its table")
        start_time = time.monotonic()
        writer.restart()
        print_result("restarted, live", f"after {time.monotonic() - start_time:.1f} s")
        print_result(
            "read back", f"{format_bytes(self._verify_parts([part], [writer]))}, all equal"
        )

    def _throttle_bucket(self) -> None:
        print_heading(f"7. Throttle half of all bucket requests for {_THROTTLE_SECONDS} s")
        end_time = time.monotonic() + _THROTTLE_SECONDS

        def insert_until_end(writer: Member) -> list[Part]:
            parts: list[Part] = []
            while (remaining_time := end_time - time.monotonic()) > 0:
                show_progress(1 - remaining_time / _THROTTLE_SECONDS, "inserting")
                source = self._inserted_parts[len(parts) % len(self._inserted_parts)]
                part = Part(f"storm_{writer.name}", f"p{len(parts)}", source.directory)
                writer.client.insert_part(part.table, part.name, part.directory)
                parts.append(part)
            return parts

        with self._cluster.emulator.inject_fault("throttle", probability=0.5):
            parts_by_writer = map_in_parallel(insert_until_end, self._writers)
        parts = [part for parts in parts_by_writer for part in parts]
        self._verify_parts(parts, self._readers[:1])
        statuses = [member.client.get_status() for member in self._cluster.members]
        print_result("503 replies", str(self._cluster.emulator.get_statistics()["fault_count"]))
        print_result("inserts acknowledged", f"{len(parts)}, all read back on a replica")
        print_result("leases lost", str(sum(status.lease_lapse_count for status in statuses)))

    def _refuse_all_requests(self) -> None:
        print_heading(f"8. Refuse every bucket request, past the {LEASE_TTL_SECONDS} s lease")
        members = self._cluster.members

        def count_live_members() -> int:
            count = Counter(member.client.get_status().state for member in members)["live"]
            show_progress(count / len(members), f"{count} of {len(members)} members live")
            return count

        with self._cluster.emulator.inject_fault("throttle"):
            wait_until(lambda: count_live_members() == 0, "every lease lapses", interval=0.2)
            try:
                self._readers[0].make_client(retry_timeout=0).list_tables()
            except TransientError as error:
                print_result("a read meanwhile gets", f"the transient error {error.code}")
            else:
                raise AssertionError("a member without a lease answered a read")
        recovery_time = time.monotonic()
        wait_until(lambda: count_live_members() == len(members), "every member is live")
        print_result(
            "last member live again",
            f"{time.monotonic() - recovery_time:.1f} s after the outage, no restart",
        )
        byte_count = self._verify_parts(self._merged_parts, self._readers)
        print_result("read back", f"{format_bytes(byte_count)}, all equal")

    def _drop_and_collect(self) -> None:
        print_heading("9. Drop every table and collect the garbage")
        self._print_sizes()
        initial_bytes = self._get_physical_bytes()
        for client in (writer.client for writer in self._writers):
            client.commit_transaction(
                Drop(table.name, part.name)
                for table in client.list_tables()
                for part in client.list_parts(table.name)
            )
        start_time = time.monotonic()
        for round_count in range(1, _MAX_COLLECTION_ROUNDS + 1):
            show_progress(1 - self._get_physical_bytes() / initial_bytes, f"round {round_count}")
            self._writers[0].client.collect_garbage()
            if self._get_physical_bytes() == 0:
                break
        else:
            raise AssertionError(f"blobs remain after {_MAX_COLLECTION_ROUNDS} rounds")
        print_result("collected", f"in {round_count} rounds, {time.monotonic() - start_time:.1f} s")
        self._print_sizes()

    def _verify_parts(self, parts: list[Part], members: list[Member]) -> int:
        """Compares each member's copy with the local files, and returns the bytes read."""

        def verify_part(member: Member, part: Part) -> int:
            wait_until(
                lambda: part.name in {info.name for info in member.client.list_parts(part.table)},
                f"{member.name} lists {part.table}/{part.name}",
            )
            if member.client.read_part(part.table, part.name) != part.files:
                raise AssertionError(f"{member.name} has wrong bytes in {part.table}/{part.name}")
            return sum(map(len, part.files.values()))

        pairs = [(member, part) for part in parts for member in members]
        return sum(map_in_parallel(lambda pair: verify_part(*pair), pairs))

    def _get_physical_bytes(self) -> int:
        return int(self._cluster.emulator.get_statistics(BLOB_PREFIX)["stored_bytes"])

    def _print_sizes(self) -> None:
        tables = [
            table for member in self._cluster.members for table in member.client.list_tables()
        ]
        logical_size = format_bytes(sum(table.bytes for table in tables))
        physical_size = format_bytes(self._get_physical_bytes())
        print_result("logical / physical", f"{logical_size} on members / {physical_size} in blobs")
