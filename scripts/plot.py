#!/usr/bin/env python3
"""Draws the results of 'refloat drill rack-loss --json' as SVG.

It needs Matplotlib: 'apt install python3-matplotlib', or 'pip install matplotlib'.

  scripts/plot.py online   online.svg   --series A a-1.json a-2.json --series C c-*.json
  scripts/plot.py blackout blackout.svg --series A a-*mb.json --series C c-*mb.json

'online' is the lost shards that are back against time, a line for each run. 'blackout' is the
blackout against the size of the log: a dot for each run, and a line through the medians.
"""

import argparse
import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

try:
    import matplotlib
    from matplotlib.figure import Figure
except ImportError:
    sys.exit("plot: Matplotlib is missing; see the top of this script for how to install it")


def draw_online(axes, runs, colour):
    for run in runs:
        points = run["shards_back"]
        times = [0] + [point["from_fault_s"] for point in points]
        online = [0] + [point["percent"] * run["orphaned_shards"] / 100 for point in points]
        (line,) = axes.step(times, online, where="post", color=colour)
        axes.plot(run["phases"]["detect_s"], 0, "^", color=colour, clip_on=False)
    axes.set(xlabel="seconds from the fault (▲ detection)", ylabel="lost shards back online")
    return line


def draw_blackout(axes, runs, colour):
    by_size = defaultdict(list)
    for run in runs:
        servers = sum(node.startswith("server") for node in run["lost_nodes"].split())
        megabytes = run["unflushed_bytes"] / servers / 2**20
        axes.plot(megabytes, run["blackout_from_detection_s"], "o", color=colour, alpha=0.6)
        by_size[run["setup"]["log_mb"]].append((megabytes, run["blackout_from_detection_s"]))
    medians = sorted([statistics.median(each) for each in zip(*same)] for same in by_size.values())
    (line,) = axes.plot(*zip(*medians), color=colour)
    axes.set(xlabel="unflushed log of each lost server, MiB", ylabel="blackout from detection, s")
    return line


PLOTS = {"online": draw_online, "blackout": draw_blackout}


def read_run(path):
    try:
        run = json.loads(Path(path).read_text())
    except (OSError, ValueError) as failure:
        sys.exit(f"plot: cannot read {path}: {failure}")
    if not run.get("ok"):
        sys.exit(f"plot: {path} is not the result of a drill that passed")
    return run


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("plot", choices=PLOTS)
    parser.add_argument("output", help="the file to write")
    parser.add_argument(
        "--series",
        action="append",
        nargs="+",
        required=True,
        metavar=("LABEL", "RESULT"),
        help="a design and its runs, which share a colour",
    )
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    if any(len(series) < 2 for series in arguments.series):
        parser.error("--series takes a label and at least one result")
    return arguments


def main():
    arguments = parse_arguments()
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for index, (label, *paths) in enumerate(arguments.series):
        runs = [read_run(path) for path in paths]
        try:
            PLOTS[arguments.plot](axes, runs, f"C{index}").set_label(label)
        except KeyError as field:
            sys.exit(f"plot: a result of '{label}' has no field {field}")
    axes.set(title=arguments.title, xlim=(0, None), ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()
    # The same results give the same file, so that a plot in git changes only when they do.
    with matplotlib.rc_context({"svg.hashsalt": "refloat", "svg.fonttype": "none"}):
        figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
