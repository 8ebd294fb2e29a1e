"""What a run prints, and the times from which the next is planned."""

import re
from collections.abc import Sequence
from pathlib import Path

from jobs import Cost, Result

TIMES = Path(__file__).with_name("times.tsv")
# A quicker test is left out of the times, since the guess for it is good enough.
LEAST_RECORDED_S = 3


def recorded_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in TIMES.read_text().splitlines()[1:])
    return {title: Cost(float(seconds), float(cpu)) for seconds, cpu, title in rows}


def times(results: Sequence[Result]) -> str:
    text = "seconds\tCPU seconds\ttest\n"
    for it in sorted(results, key=lambda it: it.job.title):
        if (
            it.job.stage != "build"
            and max(it.cost.seconds, it.job.cost.seconds - 1) > LEAST_RECORDED_S
        ):
            text += f"{max(it.cost.seconds, 1):.0f}\t{it.cost.cpu_seconds:.1f}\t{it.job.title}\n"
    return text


def line(result: Result, start: float) -> str:
    ended = result.began + result.cost.seconds - start
    fault = re.search("^BUG: .*", result.output, re.MULTILINE)
    verdict = "ok" if result.passed else "FAILED"
    text = f"{ended:5.0f} s  {verdict} {result.job.title} ({result.cost.seconds:.1f} s)"
    return f"{text}: {fault[0][:160]}" if fault else text


def summary(results: Sequence[Result], start: float) -> str:
    """What failed comes last but for a few lines, since a reader may get only the end."""
    rows: dict[str, list[Result]] = {}
    for it in sorted(results, key=lambda it: it.began):
        rows.setdefault(it.job.title if it.job.stage == "build" else it.job.stage, []).append(it)
    lines = ["", f"{'':35}{'jobs':>6}{'from':>8}{'until':>8}{'CPU':>8}"]
    for name, row in rows.items():
        until = max(it.began + it.cost.seconds for it in row) - start
        cpu = sum(it.cost.cpu_seconds for it in row)
        lines.append(
            f"{name:35}{len(row):6}{row[0].began - start:6.0f} s{until:6.0f} s{cpu:6.0f} s"
        )
    failed = [it for it in results if not it.passed]
    for it in failed:
        lines += ["", f"== {it.job.title}", *(row[:400] for row in it.output.splitlines()[-50:])]
    lines += ["", *(f"FAILED {it.job.title}" for it in failed)]
    return "\n".join([*lines, f"{len(results) - len(failed)} passed, {len(failed)} failed"])
