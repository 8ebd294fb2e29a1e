"""Turns the simulator's reports into a table and a plot. No run is left out."""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.figure import Figure

COLUMNS = ["deliveries/s", "p50 ms", "p99 ms", "max ms", "CPU µs/delivery", "KiB/poll"]
LOAD, P99 = 0, 2
GOAL_MS = 100


@dataclass
class Run:
    case: str
    server: str
    rate: float
    row: str
    #: `None` if the run could not be played.
    report: dict[str, Any] | None
    last_output: str

    def kept_promises(self) -> bool:
        return self.report is not None and self.report["passed"]

    def figures(self) -> list[float]:
        """In the order of `COLUMNS`. Empty if the run could not be played."""
        if self.report is None:
            return []
        row = next(row for row in self.report["latencies"] if row["name"].endswith(self.row))
        latencies = [row["p50_ms"], row["p99_ms"], row["max_ms"]]
        costs = [
            self.report["server"][key] for key in ("cpu_us_per_delivery", "kib_per_parked_poll")
        ]
        return [self.report["deliveries_per_s"], *latencies, *costs]

    def notes(self) -> list[str]:
        if self.report is None:
            return ["failed"]
        broken = [f"broke {name}" for name, it in self.report["violations"].items() if it["count"]]
        return broken + ["simulator late"] * bool(self.report["warnings"])

    def line(self) -> str:
        figures = [
            f"{number(value)} {name}" for value, name in zip(self.figures(), COLUMNS, strict=False)
        ]
        told = ", ".join(figures + self.notes()) if self.report else f"failed: {self.last_output}"
        return f"{self.case} at {self.rate:g}/s on {self.server}: {told}"


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}"


def grouped(runs: list[Run]) -> dict[tuple[str, str, float], list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[run.case, run.server, run.rate].append(run)
    return groups


def columns(runs: list[Run]) -> list[tuple[float, ...]]:
    return list(zip(*(run.figures() for run in runs if run.report), strict=True))


def table(runs: list[Run]) -> str:
    """Each figure is the median of the runs, with their range."""
    heads = ["Case", "Server", "Messages/s", *COLUMNS, "Notes"]
    rows = [heads, ["---"] * len(heads)]
    for (case, server, rate), group in grouped(runs).items():
        cells = [
            f"{number(median(values))} ({number(min(values))}-{number(max(values))})"
            for values in columns(group)
        ]
        notes = [note for run in group for note in run.notes()]
        told = ", ".join(f"{note} in {notes.count(note)}" for note in sorted(set(notes)))
        rows.append([case, server, f"{rate:g}", *(cells or [""] * len(COLUMNS)), told])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def plot(runs: list[Run], file: Path) -> None:
    """p99 against load. Dots are runs, and lines join their medians."""
    curves: dict[str, dict[str, list[list[tuple[float, ...]]]]] = defaultdict(dict)
    for (case, server, _), group in grouped(runs).items():
        if point := columns(group):
            curves[case].setdefault(server, []).append(point)
    figure = Figure(figsize=(5 * max(len(curves), 1), 3.6), layout="constrained")
    for place, (case, servers) in enumerate(curves.items(), start=1):
        axes = figure.add_subplot(1, len(curves), place)
        axes.set(title=case, xlabel=COLUMNS[LOAD], ylabel=COLUMNS[P99], xscale="log", yscale="log")
        axes.axhline(GOAL_MS, color="grey", linestyle=":")
        for server, points in servers.items():
            loads, p99s = ([point[column] for point in points] for column in (LOAD, P99))
            (line,) = axes.plot([*map(median, loads)], [*map(median, p99s)], label=server)
            axes.scatter(sum(loads, ()), sum(p99s, ()), s=12, color=line.get_color())
        axes.legend()
    figure.savefig(file, dpi=80)
