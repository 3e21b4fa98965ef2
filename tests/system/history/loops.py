"""Threads that repeat a client's step."""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass


@dataclass
class _Loop:
    step: Callable[[], None]
    max_interval: float
    last_started_at: float = math.inf

    def run_step(self) -> None:
        self.last_started_at = time.monotonic()
        self.step()


class LoopGroup:
    """Repeats steps, each on its own thread.

    While a step blocks, another call of it begins after each `max_interval`. Otherwise every client
    would wait for the first request that a fault delays, and send nothing during the fault.
    """

    def __init__(self) -> None:
        self.is_overlap_enabled = True
        self._loops: list[_Loop] = []
        self._is_stopping = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=4096)
        self._futures: list[Future[None]] = []
        self._supervisor = self._executor.submit(self._supervise_loops)

    def start_loop(self, step: Callable[[], None], max_interval: float = math.inf) -> None:
        loop = _Loop(step, max_interval)

        def repeat_step() -> None:
            while not self._is_stopping.is_set():
                loop.run_step()

        self._loops.append(loop)
        self._futures.append(self._executor.submit(repeat_step))

    def stop(self) -> None:
        """Waits for the pending steps, and raises a step's exception."""
        self._is_stopping.set()
        self._supervisor.result()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _supervise_loops(self) -> None:
        while not self._is_stopping.wait(0.1):
            for loop in self._loops:
                is_blocked = time.monotonic() > loop.last_started_at + loop.max_interval
                if is_blocked and self.is_overlap_enabled:
                    self._futures.append(self._executor.submit(loop.run_step))
