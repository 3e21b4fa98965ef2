"""Plots the reports that `measure_fleet.py ingest s5cmd-ingest --output-directory DIR` leaves."""

import argparse
import json
from pathlib import Path

import numpy as np
from fleet.generator import Report
from matplotlib.axes import Axes
from matplotlib.figure import Figure

# Parts of up to 326 MB make single seconds vary widely.
WINDOW_SECONDS = 10
BAR_WIDTH = 0.4


def plot_throughput(axes: Axes, report: Report) -> None:
    duration = int(report["duration_seconds"])
    rates = np.array(report["acknowledged_bytes_by_second"][:duration]) / 1e9
    means = np.convolve(rates, np.ones(WINDOW_SECONDS) / WINDOW_SECONDS, "valid")
    axes.plot(rates, color="0.8", linewidth=0.8, label="each second")
    axes.plot(np.arange(len(means)) + WINDOW_SECONDS / 2, means, label=f"{WINDOW_SECONDS} s mean")
    axes.set(title="Acknowledged bytes", xlabel="seconds", ylabel="GB/s", xlim=(0, duration))
    axes.set_ylim(bottom=0)
    axes.legend(loc="upper right", ncols=2)


def plot_latencies(axes: Axes, reports: dict[str, Report]) -> None:
    sizes = sorted(next(iter(reports.values()))["insert_ms"], key=int)
    for index, (label, report) in enumerate(reports.items()):
        medians, tails = np.array([report["insert_ms"][size] for size in sizes]).T
        positions = np.arange(len(sizes)) + (index - 0.5) * BAR_WIDTH
        errors = [np.zeros(len(sizes)), tails - medians]
        axes.bar(positions, medians, BAR_WIDTH, yerr=errors, capsize=3, label=label)
    axes.set_xticks(range(len(sizes)), [f"{int(size) / 1e6:g}" for size in sizes])
    axes.set(title="Insert latency: p50, and p99 above it", xlabel="part size (MB)", ylabel="ms")
    axes.legend(loc="upper left")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--output", type=Path, default=Path("ingest.png"))
    arguments = parser.parse_args()
    ingest, s5cmd = (
        json.loads((arguments.directory / f"{name}.json").read_text())
        for name in ("ingest", "s5cmd-ingest")
    )
    figure = Figure((11, 3.6), dpi=90, layout="constrained")
    throughput_axes, latency_axes = figure.subplots(1, 2)
    plot_throughput(throughput_axes, ingest["details"])
    plot_latencies(latency_axes, {"blobpool, committed": ingest, "s5cmd, files only": s5cmd})
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
