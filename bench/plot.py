"""Draws runs' latency against their load."""

from collections import defaultdict
from itertools import chain
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

from cases import LOAD, P99
from report import Run, grouped, values

GOAL_MS = 100


def plot(runs: list[Run], file: Path) -> None:
    """p99 against load. Dots are runs, and lines join their medians."""
    curves: dict[str, dict[str, list[list[Run]]]] = defaultdict(lambda: defaultdict(list))
    for group in grouped([run for run in runs if LOAD in run.figures]):
        curves[group[0].case][group[0].server].append(group)
    figure = Figure(figsize=(5 * max(len(curves), 1), 3.6), layout="constrained")
    for place, (case, servers) in enumerate(curves.items(), start=1):
        axes = figure.add_subplot(1, len(curves), place)
        axes.set(title=case, xlabel=LOAD, ylabel=P99, xscale="log", yscale="log")
        axes.axhline(GOAL_MS, color="grey", linestyle=":")
        for server, points in servers.items():
            loads, p99s = ([values(point, name) for point in points] for name in (LOAD, P99))
            (line,) = axes.plot([*map(median, loads)], [*map(median, p99s)], label=server)
            axes.scatter([*chain(*loads)], [*chain(*p99s)], s=12, color=line.get_color())
        axes.legend()
    figure.savefig(file, dpi=80)
