"""Plots storms from the timelines that `measure_recovery.py --keep-directory` leaves."""

import argparse
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from recovery.storms import BASELINE_SECONDS, POST_FAULT_SECONDS, STORM_SECONDS
from recovery.timeline import TIMELINE_FILE_NAME, Timeline

REQUEST_CLASSES = ("renewal", "metadata", "read", "upload")
ROW_LABELS = ("attempted requests/s", "smallest lease\nmargin (s)", "live members")


def plot_timeline(timeline: Timeline, requests: Axes, margins: Axes, members: Axes) -> None:
    starts = range(-BASELINE_SECONDS, STORM_SECONDS + POST_FAULT_SECONDS)
    intervals = [timeline.select_interval(start, start + 1) for start in starts]
    rates = [[one.get_rate(f"{name}_count") for one in intervals] for name in REQUEST_CLASSES]
    requests.stackplot(starts, rates, labels=REQUEST_CLASSES, step="post")
    times = [sample.end for sample in timeline.samples]
    margins.plot(times, [sample.min_lease_margin for sample in timeline.samples])
    members.plot(times, [sample.live_count for sample in timeline.samples])
    members.set_xlabel("seconds since the storm began")
    for axes in (requests, margins, members):
        axes.axvspan(0, STORM_SECONDS, color="0.92", zorder=0)
        axes.set_xlim(starts[0], starts[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", nargs="+", type=Path, help="one for each column")
    parser.add_argument("--output", type=Path, default=Path("storm.png"))
    arguments = parser.parse_args()
    figure = Figure((4 * len(arguments.directory), 6), dpi=90, layout="constrained")
    grid = figure.subplots(
        len(ROW_LABELS),
        len(arguments.directory),
        sharex=True,
        sharey="row",
        squeeze=False,
        height_ratios=(2, 1, 1),
    )
    for directory, column in zip(arguments.directory, grid.T, strict=True):
        plot_timeline(Timeline.load(directory / TIMELINE_FILE_NAME), *column)
        column[0].set_title(directory.name.partition("-")[2])
    for axes, label in zip(grid[:, 0], ROW_LABELS, strict=True):
        axes.set_ylabel(label)
    grid[0, 0].legend(loc="upper left")
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
