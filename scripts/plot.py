#!/usr/bin/env python3
"""Draws the results of 'refloat drill rack-loss --json', 'fleet' or 'lifetime' as SVG.

It needs Matplotlib: 'apt install python3-matplotlib', or 'pip install matplotlib'.

  scripts/plot.py online   online.svg   --series A a-1.json a-2.json --series C c-*.json
  scripts/plot.py blackout blackout.svg --series A a-*mb.json --series C c-*mb.json
  scripts/plot.py fleet    fleet.svg    --series now fleet-*.json
  scripts/plot.py lifetime lifetime.svg --series now lifetime.json

'online' is the lost shards that are back against time, a line for each run. 'blackout' is the
blackout against the size of the log: a dot for each run, and a line through the medians. 'fleet'
is each of the coordinator's costs against the size of the cluster, beside how the work grows.
'lifetime' is latency, shards online, copies missing and balance against time.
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


def phase(run, name):
    return next(each for each in run["phases"] if each["phase"] == name)


def cpu_ms_per_operation(run):
    cost = phase(run, "operations")
    return 1000 * cost["cpu_s"] / (cost["seconds"] * run["operations_per_s"])


# Each with whether its work grows with the cluster.
FLEET_COSTS = [
    ("all servers join, s", True, lambda run: phase(run, "join")["seconds"]),
    ("create one table, s", True, lambda run: phase(run, "create")["seconds"]),
    ("record the files, CPU-s", True, lambda run: phase(run, "files")["cpu_s"]),
    ("followers get the map, s", True, lambda run: phase(run, "follow")["seconds"]),
    ("at rest, cores", True, lambda run: phase(run, "rest")["cpu_s"] / phase(run, "rest")["seconds"]),
    ("reassign a rack, s", True, lambda run: run["reassign_s"]),
    ("one operation, CPU-ms", False, cpu_ms_per_operation),
    ("longest delay in operations, ms", False, lambda run: run["snapshot_delay_ms"]),
    ("snapshot, MiB", True, lambda run: run["snapshot_mb"]),
    ("live heap, MiB", True, lambda run: run["live_heap_mb"]),
    ("takeover, s", True, lambda run: phase(run, "takeover")["seconds"]),
    ("all servers restart, s", True, lambda run: phase(run, "restart_all")["seconds"]),
]


def draw_fleet(panels, runs, colour):
    for axes, (title, grows, cost_of) in zip(panels, FLEET_COSTS):
        by_size = defaultdict(list)
        for run in runs:
            by_size[run["shards"] / 1000].append(cost_of(run))
            axes.plot(run["shards"] / 1000, cost_of(run), ".", color=colour)
        sizes = sorted(by_size)
        medians = [statistics.median(by_size[size]) for size in sizes]
        (line,) = axes.plot(sizes, medians, color=colour)
        work = [medians[0] * (size / sizes[0] if grows else 1) for size in sizes]
        axes.plot(sizes, work, ":", color=colour)
        axes.set_title(title, fontsize="medium")
    panels[0].figure.supxlabel("thousands of shards (dotted: in step with the work)")
    return line


def shards_online(run):
    """A blackout is shorter than the time between samples, so its course is the clients' own."""
    points = [(sample["at_s"], sample["shards_online"]) for sample in run["cluster"]]
    for loss in [run["empty_loss"], *run["losses"]]:
        start = loss["fault_at_s"]
        before = [online for at, online in points if at < start][-1]
        orphans = loss["orphaned_shards"]
        points = [it for it in points if not 0 <= it[0] - start <= loss["blackout_from_fault_s"]]
        points.append((start, before - orphans))
        for back in loss["shards_back"]:
            points.append((start + back["from_fault_s"], before - orphans * (1 - back["percent"] / 100)))
        points.sort()
    return points


def draw_lifetime(panels, runs, colour):
    latency, online, missing, balance = panels

    def draw(axes, points, **style):
        minutes = [at / 60 for at, _ in points]
        return axes.step(minutes, [it for _, it in points], where="post", color=colour, **style)[0]

    def column(rows, name):
        return [(row["at_s"], row[name]) for row in rows]

    for run in runs:
        draw(latency, column(run["latency"], "p99_ms"), linewidth=1)
        draw(latency, column(run["latency"], "p50_ms"), linewidth=1, linestyle=":")
        draw(online, shards_online(run), linewidth=1)
        draw(missing, column(run["cluster"], "copies_missing"), linewidth=1)
        draw(balance, column(run["cluster"], "most_share_percent"), linewidth=1, linestyle=":")
        line = draw(balance, column(run["cluster"], "least_share_percent"), linewidth=1)
    latency.set(yscale="log", ylabel="p99 and p50, ms")
    online.set(ylabel="shards online")
    missing.set(ylabel="copies missing")
    balance.set(xlabel="minutes", ylabel="least and most shards\nof a live server, % of mean")
    return line


PLOTS = {"online": draw_online, "blackout": draw_blackout, "fleet": draw_fleet, "lifetime": draw_lifetime}
GRIDS = {"fleet": (3, 4), "lifetime": (4, 1)}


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
    grid = GRIDS.get(arguments.plot)
    figure = Figure(figsize=(11, 7) if grid else (7, 4), layout="constrained")
    panels = list(figure.subplots(*grid).flat) if grid else [figure.subplots()]
    for index, (label, *paths) in enumerate(arguments.series):
        runs = [read_run(path) for path in paths]
        try:
            line = PLOTS[arguments.plot](panels if grid else panels[0], runs, f"C{index}")
            line.set_label(label)
        except KeyError as field:
            sys.exit(f"plot: a result of '{label}' has no field {field}")
    for axes in panels:
        axes.set(xlim=(0, None), ylim=(1 if axes.get_yscale() == "log" else 0, None))
        axes.grid(alpha=0.3)
    figure.suptitle(arguments.title)
    panels[-1].legend(loc="lower right" if arguments.plot == "online" else "best", fontsize="small")
    # The same results give the same file, so that a plot in git changes only when they do.
    with matplotlib.rc_context({"svg.hashsalt": "refloat", "svg.fonttype": "none"}):
        figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
