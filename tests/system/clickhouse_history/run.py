"""A writer, a standby and a reader, their clients, and a sequence of faults."""

import math
import random
import threading
import time
from collections import Counter
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager

from clickhouse_checks import wait_for_result, wait_for_rows
from clickhouse_history.faults import FAULTS
from clickhouse_history.model import fetch_state
from clickhouse_history.workload import SparseBlobWriter, TableReader, TableWriter
from harness import BLOB_PREFIX, wait_until
from mount_support import get_metric


class Run:
    def __init__(self, fleet, seed, table_count=3, storm_seconds=40):
        self.fleet = fleet
        self.generator = random.Random(seed)
        self.storm_seconds = storm_seconds
        self.writer, self.standby, self.reader = fleet.start_servers(
            {"first": [], "second": ["first"], "reader": ["first"]}
        )
        # Held while servers are disrupted.
        self.fault_lock = threading.Lock()
        self._recovery_times = dict.fromkeys(fleet.servers, 0)
        self._writers = [
            writer_type(self, index, random.Random(f"{seed}/{index}"))
            for index, writer_type in enumerate([TableWriter] * table_count + [SparseBlobWriter])
        ]
        self._readers = [
            TableReader(self, server, writer.history)
            for server in [self.standby, self.reader]
            for writer in self._writers
        ]

    @contextmanager
    def disrupt_servers(self, *servers):
        """Lets statements on `servers` fail, until they have recovered after the block."""
        with self.fault_lock:
            self._recovery_times |= dict.fromkeys(servers, math.inf)
            yield
            for server in servers:
                server.member.wait_until_live()
                self._wait_for_tables(server)
            self._recovery_times |= dict.fromkeys(servers, time.monotonic())

    def was_disrupted(self, server, start_time):
        return self._recovery_times[server] >= start_time

    def execute(self, fault_names, calm_seconds=1.0):
        """Raises at the first violation. Returns the counts of statements and answers.

        The repacker and the collector must make progress beside the clients, both before the first
        fault and after the last.
        """
        self.writer.run_query("CREATE DATABASE d")
        for writer in self._writers:
            writer.create_tables()
        for server in self.fleet.servers:
            self._wait_for_tables(server)
        is_stopped = threading.Event()

        def repeat(function):
            while not is_stopped.is_set():
                function()

        functions = [writer.run_random_statement for writer in self._writers]
        functions += [reader.check_answer for reader in self._readers]
        with ThreadPoolExecutor(len(functions)) as executor:
            clients = [executor.submit(repeat, function) for function in functions]
            try:
                self._wait_for_reclamation(clients)
                for name in [*fault_names, None]:
                    timeout = calm_seconds * self.generator.uniform(0.5, 1.5)
                    if wait(clients, timeout, FIRST_EXCEPTION).done or not name:
                        break
                    print(f"{time.strftime('%T')} {name}", flush=True)
                    FAULTS[name](self)
                self._wait_for_reclamation(clients)
            finally:
                is_stopped.set()
        for client in clients:
            client.result()
        self._check_final_state()
        counts = sum((writer.statement_counts for writer in self._writers), Counter())
        return counts + Counter(answers=sum(reader.answer_count for reader in self._readers))

    def _wait_for_reclamation(self, clients):
        """Waits until a part has been repacked and then a blob deleted, or a client has failed."""

        def count_repacked_bytes():
            return get_metric(self.writer.member, "repacked_bytes_total")

        def count_blob_deletes():
            return self.fleet.cluster.emulator.get_statistics(BLOB_PREFIX)["requests"]["DELETE"]

        def wait_for_increase(get_count):
            initial_count = get_count()
            wait_until(
                lambda: get_count() > initial_count or any(client.done() for client in clients),
                f"{get_count.__name__}() exceeds initial_count={initial_count}",
            )

        wait_for_increase(count_repacked_bytes)
        wait_for_increase(count_blob_deletes)

    def _wait_for_tables(self, server):
        for writer in self._writers:
            wait_for_rows(server, f"SELECT count() >= 0 FROM {writer.table}", [[1]])

    def _check_final_state(self):
        for writer in self._writers:
            for server in self.fleet.servers:
                wait_for_result(
                    lambda server=server, table=writer.table: fetch_state(server, table),
                    writer.get_state(),
                )
            check = f"CHECK TABLE {writer.table} SETTINGS check_query_single_value_result = 1"
            assert self.writer.fetch_value(check) == 1
        assert self.writer.run_query("SELECT table, name FROM system.detached_parts") == []
        self.fleet.cluster.run_cli("fsck", *self.fleet.cluster.pool_arguments)
