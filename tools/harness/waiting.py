"""Polling and parallel calls."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def wait_until(
    condition: Callable[[], _Result | None],
    description: str,
    *,
    timeout: float = 90,
    interval: float = 0.05,
) -> _Result:
    """Returns the first true value of `condition`, or raises TimeoutError.

    The default timeout only bounds a hang: it is generous so that a loaded machine passes.
    """
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(interval)
    return result


def map_in_parallel(
    function: Callable[[_Item], _Result], items: Iterable[_Item], *, thread_count: int = 32
) -> list[_Result]:
    """Returns the results in the order of `items`, or raises the first exception."""
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))
