"""Turns runs into a table. No run is left out."""

from collections import defaultdict
from dataclasses import dataclass, field
from statistics import median
from typing import Any

from cases import Figures


@dataclass
class Run:
    case: str
    server: str
    rate: float | None
    scale: float
    #: Empty if the run could not be played.
    figures: Figures = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)
    #: The simulator's reasons not to trust the latencies.
    warnings: list[str] = field(default_factory=list)
    #: All that the simulator printed.
    report: Any = None

    def title(self) -> str:
        rate = f" at {self.rate:g}/s" if self.rate else ""
        scale = f" x{self.scale:g}" if self.scale != 1 else ""
        return f"{self.case}{scale}{rate} on {self.server}"

    def __str__(self) -> str:
        figures = [f"{name} {number(value)}" for name, value in self.figures.items()]
        return f"{self.title()}: {'; '.join(figures + self.failures + self.warnings)}"


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}"


def grouped(runs: list[Run]) -> list[list[Run]]:
    groups = defaultdict(list)
    for run in runs:
        groups[run.title()].append(run)
    return list(groups.values())


def values(runs: list[Run], figure: str) -> list[float]:
    return [run.figures[figure] for run in runs if figure in run.figures]


def table(runs: list[Run]) -> str:
    rows = [["Case", "Figure", "Median", "Every run"], ["---"] * 4]
    for group in grouped(runs):
        title = group[0].title()
        for figure in dict.fromkeys(name for run in group for name in run.figures):
            found = values(group, figure)
            rows.append([title, figure, number(median(found)), " ".join(map(number, found))])
        for kind in ("failures", "warnings"):
            if count := sum(bool(getattr(run, kind)) for run in group):
                rows.append([title, f"runs with {kind}", "", f"{count} of {len(group)}"])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)
