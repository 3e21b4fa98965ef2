"""The servers of one script, and the recording of what is sent to them."""

import math
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from generated_sql.history import Disruption, History, Request, ViolationError
from harness.clickhouse import ClickHouse, ClickHouseError

WRITERS = ("first", "second")
READER = "reader"
MAX_RECOVERY_SECONDS = 30
# Longer than any fault plus its recovery.
STATEMENT_TIMEOUT_SECONDS = 90
RETRY_INTERVAL_SECONDS = 0.1


class AbortedError(Exception):
    """Another thread has found a violation."""


class Deployment:
    def __init__(self, servers: Mapping[str, ClickHouse], history: History) -> None:
        self.servers = servers
        self.history = history
        self.errors: list[Exception] = []
        self._threads: list[threading.Thread] = []

    def send_statement(self, server: str, statement: str, expected_error: str | None = None) -> Any:
        """Returns the rows, or None after an error that matches `expected_error`."""
        request = Request(self.history.get_time(), math.inf, server, statement)
        self.history.requests.append(request)
        try:
            return self.servers[server].run_query(statement, STATEMENT_TIMEOUT_SECONDS)
        except ClickHouseError as error:
            message = re.split(r" statement=|(?<!:)\s+0\. ", str(error))[0].replace("\n", " ")
            if expected_error and re.search(expected_error, message):
                return None
            request.error = "no answer" if message.startswith("no answer") else message
            if self.history.get_time() - request.start_time >= STATEMENT_TIMEOUT_SECONDS:
                raise ViolationError("hang", f"a statement did not end\n{request}") from None
            raise
        finally:
            request.end_time = self.history.get_time()

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)
        if self.errors:
            raise AbortedError

    def wait_until(
        self,
        check: str,
        find_unmet_condition: Callable[[], object],
        timeout: float = STATEMENT_TIMEOUT_SECONDS,
    ) -> None:
        """Calls `find_unmet_condition` until it returns a false value. It may fail meanwhile."""
        deadline = time.monotonic() + timeout
        while True:
            try:
                if not (condition := find_unmet_condition()):
                    return
            except ClickHouseError as error:
                condition = error
            if time.monotonic() > deadline:
                raise ViolationError(check, f"after {timeout:.0f} s, {condition}")
            self.sleep(RETRY_INTERVAL_SECONDS)

    @contextmanager
    def record_disruption(self, *servers: str, **properties: bool) -> Iterator[Disruption]:
        """`properties` are fields of Disruption."""
        disruption = Disruption(self.history.get_time(), math.inf, frozenset(servers), **properties)
        self.history.disruptions.append(disruption)
        yield disruption
        disruption.end_time = self.history.get_time()

    def start_thread(self, function: Callable[..., None], *arguments: object) -> None:
        """An exception of `function` aborts the script."""

        def run_function() -> None:
            try:
                function(*arguments)
            except Exception as error:
                self.errors.append(error)

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self._threads.append(thread)

    def join_threads(self) -> None:
        while any(thread.is_alive() for thread in self._threads):
            self.sleep(0.02)
        self.sleep(0)
