"""A server's readiness, and its use of CPU, memory, FUSE calls and the store."""

import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import urllib3
from common.reports import sum_cpu_seconds

from harness import EmulatorControl, ServerProcess
from harness.clickhouse_fleet import Server

Report = dict[str, Any]
Counters = defaultdict[str, float]

_EVENT_COUNTERS = {"Query": "statement_count", "LoadedDataParts": "loaded_part_count"}

_connections = urllib3.PoolManager(maxsize=8, timeout=30, retries=False)


def is_ready(server: Server, query: str = "read") -> bool:
    try:
        return _connections.request("GET", f"{server.member.url}/readyz?{query}").status == 200
    except urllib3.exceptions.HTTPError:
        return False


def count_pending_tables(server: Server) -> int:
    """Returns the count of tables that the schema agent is loading, or 0 before its start."""
    try:
        response = _connections.request("GET", f"{server.member.url}/v1/clickhouse/status")
    except urllib3.exceptions.HTTPError:
        return 0
    return int(response.json()["pending_table_count"]) if response.status == 200 else 0


def fetch_metric(server: Server, name: str) -> dict[str, float]:
    """Returns the samples of blobpool_`name`, by the value of their first label."""
    text = _connections.request("GET", f"{server.member.url}/metrics").data.decode()
    samples = re.findall(rf'\nblobpool_{name}(?:\{{\w+="(\w+)"\S*)? (\S+)', text)
    return {label: float(value) for label, value in samples}


def count_fuse_calls(server: Server) -> float:
    return sum(fetch_metric(server, "mount_calls_total").values())


def _get_memory_mib(process: ServerProcess) -> int:
    """Returns the resident memory without file-backed pages."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return sum(map(int, re.findall(r"(?:RssAnon|RssShmem):\s+(\d+)", status))) // 1024


def measure_memory(server: Server) -> Report:
    return {"member_mib": _get_memory_mib(server.member), "clickhouse_mib": _get_memory_mib(server)}


def fetch_counters(emulator: EmulatorControl, server: Server) -> Counters:
    """Returns cumulative counters. Those of a process that is not running are 0."""
    counters: Counters = defaultdict(float)
    if statistics := emulator.get_statistics()["by_access_key"].get(server.member.access_key):
        counters["get_count"] = statistics["requests"]["GET"]
        counters["put_count"] = statistics["requests"]["PUT"]
        counters["downloaded_mb"] = statistics["bytes_sent"] / 1e6
    if server.member.is_running():
        counters["member_cpu_s"] = sum_cpu_seconds([server.member])
        counters["fuse_call_count"] = count_fuse_calls(server)
    if server.is_running():
        counters["clickhouse_cpu_s"] = sum_cpu_seconds([server])
        query = f"SELECT event, value FROM system.events WHERE event IN {tuple(_EVENT_COUNTERS)}"
        for event, value in server.run_query(query):
            counters[_EVENT_COUNTERS[event]] = int(value)
    return counters


@contextmanager
def measure_cost(emulator: EmulatorControl, server: Server) -> Iterator[Report]:
    """Adds the block's duration and the increase of each counter to the yielded report."""
    report: Report = {}
    initial_counters, start_time = fetch_counters(emulator, server), time.monotonic()
    yield report
    report["seconds"] = time.monotonic() - start_time
    for name, value in fetch_counters(emulator, server).items():
        report[name] = value - initial_counters[name]
