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
from clickhouse_history.workload import TableReader, TableWriter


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
            TableWriter(self, index, random.Random(f"{seed}/{index}"))
            for index in range(table_count)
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
        """Raises at the first violation. Returns the counts of statements and answers."""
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
                for name in [*fault_names, None]:
                    timeout = calm_seconds * self.generator.uniform(0.5, 1.5)
                    if wait(clients, timeout, FIRST_EXCEPTION).done or not name:
                        break
                    print(f"{time.strftime('%T')} {name}", flush=True)
                    FAULTS[name](self)
            finally:
                is_stopped.set()
        for client in clients:
            client.result()
        self._check_final_state()
        counts = sum((writer.statement_counts for writer in self._writers), Counter())
        return counts + Counter(answers=sum(reader.answer_count for reader in self._readers))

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
