"""Turns the simulator's reports into a table and a plot. No run is left out."""

from collections import defaultdict
from collections.abc import Iterator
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
    #: The ends of the names of the rows to report. The first is the one that is plotted.
    rows: tuple[str, ...]
    #: `None` if the run could not be played.
    report: dict[str, Any] | None
    last_output: str

    def kept_promises(self) -> bool:
        return self.report is not None and self.report["passed"]

    def figures(self, row: str) -> list[float]:
        """In the order of `COLUMNS`. Empty if the run could not be played."""
        if self.report is None:
            return []
        times = next(it for it in self.report["latencies"] if it["name"].endswith(row))
        latencies = [times["p50_ms"], times["p99_ms"], times["max_ms"]]
        costs = [
            self.report["server"][key] for key in ("cpu_us_per_delivery", "kib_per_parked_poll")
        ]
        return [self.report["deliveries_per_s"], *latencies, *costs]

    def notes(self) -> list[str]:
        if self.report is None:
            return ["failed"]
        broken = [f"broke {name}" for name, it in self.report["violations"].items() if it["count"]]
        return broken + ["simulator late"] * bool(self.report["warnings"])

    def lines(self) -> Iterator[str]:
        title = f"{self.case} at {self.rate:g}/s on {self.server}"
        if self.report is None:
            yield f"{title} failed: {self.last_output}"
            return
        for row in self.rows:
            named = zip(self.figures(row), COLUMNS, strict=True)
            figures = [f"{number(value)} {name}" for value, name in named]
            yield f"{title}, {row}: {', '.join(figures + self.notes())}"


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}"


def grouped(runs: list[Run]) -> dict[tuple[str, str, float], list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[run.case, run.server, run.rate].append(run)
    return groups


def columns(runs: list[Run], row: str) -> list[tuple[float, ...]]:
    return list(zip(*(run.figures(row) for run in runs if run.report), strict=True))


def table(runs: list[Run]) -> str:
    """Each figure is the median of the runs, with their range."""
    heads = ["Case", "Server", "Messages/s", "Timed", *COLUMNS, "Notes"]
    rows = [heads, ["---"] * len(heads)]
    for (case, server, rate), group in grouped(runs).items():
        notes = [note for run in group for note in run.notes()]
        told = ", ".join(f"{note} in {notes.count(note)}" for note in sorted(set(notes)))
        for row in group[0].rows:
            cells = [
                f"{number(median(values))} ({number(min(values))}-{number(max(values))})"
                for values in columns(group, row)
            ]
            rows.append([case, server, f"{rate:g}", row, *(cells or [""] * len(COLUMNS)), told])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def plot(runs: list[Run], file: Path) -> None:
    """p99 against load. Dots are runs, and lines join their medians."""
    curves: dict[str, dict[str, list[list[tuple[float, ...]]]]] = defaultdict(dict)
    for (case, server, _), group in grouped(runs).items():
        if point := columns(group, group[0].rows[0]):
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
