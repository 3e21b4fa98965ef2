"""Plots the file that `measure_collector.py --timeline` writes."""

import argparse
import json
from itertools import groupby
from pathlib import Path

from collector.timeline import Sample
from matplotlib.figure import Figure
from matplotlib.patches import Patch

PHASE_COLORS = {
    "reading refs": "#c6dbef",
    "sorting refs": "#dadaeb",
    "reading manifests": "#c7e9c0",
    "writing the index": "#fdd0a2",
    "listing blobs": "#fcbba1",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path)
    parser.add_argument("--output", type=Path, default=Path("docs/images/collector.png"))
    arguments = parser.parse_args()
    samples = [Sample(**fields) for fields in json.loads(arguments.timeline.read_text())]
    minutes = [sample.seconds / 60 for sample in samples]

    figure = Figure((9, 5), dpi=90, layout="constrained")
    memory, backlog = figure.subplots(2, sharex=True)
    memory.plot(minutes, [sample.leader_memory_mib for sample in samples], color="black")
    memory.set(ylabel="leader's memory (MiB)", ylim=(0, None), xlim=(0, minutes[-1]))
    backlog.plot(minutes, [sample.backlog_key_count / 1e6 for sample in samples], color="black")
    backlog.set(ylabel="backlog (million keys)", xlabel="minutes")
    for phase, group in groupby(samples, lambda sample: sample.phase):
        if color := PHASE_COLORS.get(phase):
            seconds = [sample.seconds for sample in group]
            for axes in (memory, backlog):
                axes.axvspan(seconds[0] / 60, (seconds[-1] + 1) / 60, color=color, linewidth=0)
    patches = [Patch(color=color, label=phase) for phase, color in PHASE_COLORS.items()]
    figure.legend(handles=patches, loc="outside upper center", ncols=len(patches), frameon=False)
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
