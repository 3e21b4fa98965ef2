"""Faults of the store, injected through the emulator's control API."""

import time
from collections.abc import Mapping
from typing import Any

from harness import EmulatorControl
from history.records import Fault

# The collector lists and deletes only once in a round.
FIRING_TIMEOUT_SECONDS = 60
SHORT_FAULT_SECONDS = 1.5
LONG_OUTAGE_SECONDS = 40


def make_fault_rules(
    lease_ttl: float, storm_seconds: float
) -> Mapping[str, tuple[float, Mapping[str, Any]]]:
    """Returns (minimum duration, rule) by name. They cover every kind of the emulator."""
    short, past_lease = SHORT_FAULT_SECONDS, lease_ttl + 1
    return {
        "throttle_all": (past_lease, {"kind": "throttle"}),
        "long_outage": (LONG_OUTAGE_SECONDS, {"kind": "error", "status": 503}),
        "throttle_most": (storm_seconds, {"kind": "throttle", "probability": 0.8}),
        "limit_rate": (short, {"kind": "throttle", "max_requests_per_second": 10}),
        "stall_all": (past_lease, {"kind": "stall", "delay_seconds": 2 * lease_ttl}),
        "stall_some": (
            short,
            {"kind": "stall", "probability": 0.2, "delay_seconds": 3 * lease_ttl},
        ),
        "stall_deletes": (short, {"kind": "stall", "operations": ["delete"], "delay_seconds": 15}),
        "stall_replies": (
            short,
            {"kind": "stall_reply", "probability": 0.3, "delay_seconds": past_lease},
        ),
        "lose_replies": (
            short,
            {"kind": "lost_reply", "probability": 0.5, "applied_probability": 0.7},
        ),
        "fail_with_500": (
            short,
            {"kind": "error", "status": 500, "probability": 0.4, "applied_probability": 0.5},
        ),
        "fail_with_409": (
            short,
            {"kind": "error", "status": 409, "probability": 0.5, "operations": ["conditional_put"]},
        ),
        "limit_bandwidth": (short, {"kind": "bandwidth", "bytes_per_second": 300_000}),
        "truncate_bodies": (short, {"kind": "truncate_body", "probability": 0.5}),
        "corrupt_bodies": (short, {"kind": "corrupt_body", "probability": 0.5}),
        "shorten_lists": (short, {"kind": "short_list"}),
        "omit_list_keys": (short, {"kind": "omit_list_keys"}),
        "fail_deletes_partly": (short, {"kind": "partial_delete"}),
    }


def inject_store_fault(
    emulator: EmulatorControl, name: str, min_duration: float, rule: Mapping[str, Any]
) -> Fault:
    """Keeps `rule` until it has affected a request. No other rule may be active meanwhile."""
    initial_fault_count = emulator.get_statistics()["fault_count"]
    fault_id = emulator.add_fault(**rule)
    started_at = time.monotonic()
    time.sleep(min_duration)
    while not (has_fired := emulator.get_statistics()["fault_count"] > initial_fault_count):
        if time.monotonic() > started_at + FIRING_TIMEOUT_SECONDS:
            break
        time.sleep(0.2)
    emulator.remove_fault(fault_id)
    return Fault(name, started_at, time.monotonic(), has_fired)
