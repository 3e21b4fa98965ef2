"""Bursts of 3,000 small parts/s, a third of them on one table."""

import functools
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from pathlib import Path

from common.fleet import Fleet, Scenario, sleep_until, start_fleet
from common.measurement import Report

from harness import Member
from recovery.load import run_load
from recovery.peer_proxy import advertise_through_proxy

BURST_SECONDS = 20

Disturbance = Callable[[Fleet], AbstractContextManager[None]]


def lose_replies(fleet: Fleet) -> AbstractContextManager[None]:
    return fleet.cluster.emulator.inject_fault(
        "lost_reply", probability=0.5, operations=["conditional_put"]
    )


@contextmanager
def stop_source(fleet: Fleet) -> Iterator[None]:
    """Stops the writer of the hot table for the second half of the block."""
    with lose_replies(fleet):
        time.sleep(BURST_SECONDS / 2)
        fleet.writers[0].pause()
        yield
        fleet.writers[0].resume()


def count_log_lines(fleet: Fleet) -> int:
    return sum(member.read_log().count("\n") for member in fleet.members)


def measure_burst(
    directory: Path, disturb: Disturbance, proof_failure_probability: float | None = None
) -> Report:
    with ExitStack() as stack:

        def add_proxy(writer: Member) -> None:
            if proof_failure_probability is not None:
                stack.enter_context(advertise_through_proxy(writer, proof_failure_probability))

        fleet = stack.enter_context(start_fleet(directory, prepare_writer=add_proxy))
        request_count, log_line_count = fleet.count_store_requests(), count_log_lines(fleet)
        with run_load(fleet, ["burst"]) as report:
            end_time = time.monotonic() + BURST_SECONDS
            with disturb(fleet):
                sleep_until(end_time)
        return {
            **report,
            **fleet.summarize_health(),
            "request_count": fleet.count_store_requests() - request_count,
            "burst_log_line_count": count_log_lines(fleet) - log_line_count,
            "log_line_count": count_log_lines(fleet),
            "proof_count": fleet.sum_metric("relink_proofs_total"),
            "unproven_count": fleet.sum_metric("relink_unproven_total"),
        }


SCENARIOS: dict[str, Scenario] = {
    "burst": functools.partial(measure_burst, disturb=lambda _: nullcontext()),
    "burst_with_lost_replies": functools.partial(measure_burst, disturb=lose_replies),
    "burst_with_failed_proofs": functools.partial(
        measure_burst, disturb=lose_replies, proof_failure_probability=0.5
    ),
    "burst_with_stopped_source": functools.partial(measure_burst, disturb=stop_source),
}
