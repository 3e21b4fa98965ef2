"""Summarizes an interval of a measure_mission.py run: its requests, phases and machines' time.

Distributions are [p50, p90, p99, maximum] of requests, and [p50, p90, maximum] of machines. The
files may be compressed with xz.
"""

import argparse
import json
import lzma
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from common.reports import print_report
from database.phases import SECONDS_PER_MONTH

Record = dict[str, Any]

DEFAULT_COUNTERS = r"^(cpu|pressure|process)\..*_s$|_mb$"
MIN_PRINTED_RATE = 0.02
# A machine has recovered once a readiness check passes for this long, or until the interval's end.
MIN_READY_SECONDS = 10


def read_records(path: Path) -> Iterator[Record]:
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt", errors="replace") as file:
        for line in file:
            # A power loss or a copy can cut a line.
            if line.startswith("{") and line.endswith("}\n") and line.count('{"time"') <= 1:
                yield json.loads(line)


def format_percentiles(values: Iterable[float], ranks: Sequence[int] = (50, 90, 100)) -> str:
    """Each is the least value that `rank` percent of `values` do not exceed."""
    ordered = sorted(values)
    indexes = (-(-len(ordered) * rank // 100) - 1 for rank in ranks if ordered)
    return "/".join(f"{ordered[index]:.3g}" for index in indexes)


@dataclass
class Machine:
    """The output of sample_machine.py within an interval."""

    name: str
    rates: Counter[str] = field(default_factory=Counter)
    """The increase per second of each value. A restart's decrease counts as 0."""
    final_values: dict[str, float] = field(default_factory=dict)
    ready_periods: dict[str, list[tuple[float, float]]] = field(default_factory=dict)
    """By readiness check, when it has passed, in seconds from the interval's start."""

    def get_recovery_seconds(self, check: str) -> float:
        periods = self.ready_periods[check]
        return next((start for start, end in periods if end - start >= MIN_READY_SECONDS), math.inf)

    def get_unready_seconds(self, check: str, seconds: float) -> float:
        return seconds - sum(min(end, seconds) - start for start, end in self.ready_periods[check])

    def get_steal_share(self) -> float:
        """The share of the demanded CPU time that the hypervisor has withheld."""
        used = sum(self.rates[f"cpu.{state}_s"] for state in ("user", "system", "softirq"))
        return self.rates["cpu.steal_s"] / max(1e-9, used + self.rates["cpu.steal_s"])


def load_machine(path: Path, start_time: float, end_time: float) -> Machine:
    machine = Machine(path.parent.name)
    for record in read_records(path):
        if (time := record.pop("time")) > end_time:
            break
        for name, value in record.items():
            if time > start_time and name in machine.final_values:
                increase = max(0, value - machine.final_values[name])
                machine.rates[name] += increase / (end_time - start_time)
            if name.startswith("ready."):
                periods = machine.ready_periods.setdefault(name, [])
                offset = max(0, time - start_time)
                if periods and periods[-1][1] == math.inf:
                    periods[-1] = (periods[-1][0], offset)
                if value:
                    periods.append((offset, math.inf))
            machine.final_values[name] = value
    return machine


def print_counters(role: str, machines: Sequence[Machine], counter_pattern: str) -> None:
    names = sorted({name for one in machines for name in one.rates})
    for name in (name for name in names if re.search(counter_pattern, name)):
        if name.endswith(("resident_mb", "available_mb")):
            values = [one.final_values.get(name, 0) for one in machines]
        else:
            values = [one.rates[name] for one in machines]
        if (mean := sum(values) / len(values)) >= MIN_PRINTED_RATE:
            print_report(f"{role} {name}", mean=mean, machines=format_percentiles(values))


def print_readiness(role: str, machines: Sequence[Machine], seconds: float) -> None:
    checks = defaultdict[str, list[tuple[Machine, str]]](list)
    for machine in machines:
        for check in machine.ready_periods:
            checks[re.sub(r"write=.*", "write", check)].append((machine, check))
    for name, pairs in sorted(checks.items()):
        pairs.sort(key=lambda pair: Machine.get_recovery_seconds(*pair))
        print_report(
            f"{role} {name}",
            recovery_s=format_percentiles(one.get_recovery_seconds(check) for one, check in pairs),
            unready_s=format_percentiles(
                one.get_unready_seconds(check, seconds) for one, check in pairs
            ),
            steal_share=format_percentiles(one.get_steal_share() for one in machines),
            last=" ".join(f"{one.name}:{one.get_steal_share():.2f}" for one, _ in pairs[-3:]),
        )


def print_store(records: Sequence[Record]) -> None:
    first, last = records[0], records[-1]
    seconds = last["time"] - first["time"]
    print_report(
        "store",
        usd_per_month=(last["cost_usd"] - first["cost_usd"]) / seconds * SECONDS_PER_MONTH,
        uploaded_mb_per_s=(last["bytes_received"] - first["bytes_received"]) / seconds / 1e6,
        downloaded_mb_per_s=(last["bytes_sent"] - first["bytes_sent"]) / seconds / 1e6,
        per_s={
            method: (count - first["requests"][method]) / seconds
            for method, count in last["requests"].items()
        },
        bucket_gb=format_percentiles((one["stored_bytes"] / 1e9 for one in records), (1, 50, 100)),
    )


def print_requests(kind: str, records: Sequence[Record], seconds: float) -> None:
    ranks = (50, 90, 99, 100)
    successes = [one for one in records if "error" not in one and "wrong_answer" not in one]
    print_report(
        kind,
        success_count=len(successes),
        per_s=len(successes) / seconds,
        seconds=format_percentiles((one["seconds"] for one in successes), ranks),
        failed_count=sum("error" in one for one in records),
        wrong_count=sum("wrong_answer" in one for one in records),
    )
    errors = Counter(re.sub(r"(?<!: )\b\w*\d+", "N", one.get("error", ""))[:130] for one in records)
    del errors[""]
    for message, count in errors.most_common(3):
        print(f"  {count} times: {message}")
    if kind == "audit":
        print_report("  expired before it", count=sum(not one["is_present"] for one in successes))
    if kind == "visibility":
        probes = [
            sorted(math.inf if lag is None else lag for lag in one["lags"]) for one in successes
        ]
        all_lags = (lag for lags in probes for lag in lags)
        print_report("  on one reader", seconds=format_percentiles(all_lags, ranks))
        for rank in (50, 90, 100):
            lags = (float(format_percentiles(lags, [rank])) for lags in probes)
            print_report(f"  on {rank}% of the readers", seconds=format_percentiles(lags, ranks))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start", type=float, help="a Unix time")
    parser.add_argument("seconds", type=float)
    parser.add_argument("--trace", type=Path)
    parser.add_argument(
        "--role",
        action="append",
        nargs="+",
        default=[],
        metavar=("NAME", "SAMPLES"),
        help="outputs of sample_machine.py, each in a directory with its machine's name",
    )
    parser.add_argument("--counters", metavar="REGEX", default=DEFAULT_COUNTERS)
    options = parser.parse_args()
    end_time = options.start + options.seconds
    records_by_kind = defaultdict[str, list[Record]](list)
    for record in read_records(options.trace) if options.trace else ():
        if options.start <= record["time"] < end_time:
            records_by_kind[record["kind"]].append(record)
    if len(store_records := records_by_kind.pop("store", [])) > 1:
        print_store(store_records)
    for kind, records in sorted(records_by_kind.items()):
        print_requests(kind, records, options.seconds)
    for role, *paths in options.role:
        machines = [load_machine(Path(path), options.start, end_time) for path in paths]
        print_counters(role, machines, options.counters)
        print_readiness(role, machines, options.seconds)


if __name__ == "__main__":
    main()
