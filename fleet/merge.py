"""Turns the machines' output folders into one report, with what each role used in each phase."""

import gzip
import json
import lzma
import subprocess
import tempfile
import zlib
from argparse import Namespace
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from layout import SIMULATOR, FleetError
from play import RESULT, SAMPLES, SUMMARY
from summary import starvation, summary

Figures = dict[str, float]

BUSIEST_NAMED = 3
# A simulator's machine is starved in a second in which its host steals this share of its cores.
STARVED_SHARE = 0.5
COLUMNS = {
    "machines": "machines",
    "busy_cores": "busy cores",
    "process_cores": "our cores",
    "stolen_cores": "stolen",
    "busiest_percent": "busiest %",
    "largest_mib": "most MiB",
    "most_files": "most files",
    "received_mb_s": "MB/s in",
    "sent_mb_s": "MB/s out",
}


@dataclass
class Record:
    """What one machine noted in one life."""

    summary: dict[str, Any]
    samples: list[dict[str, Any]]

    @staticmethod
    def read(folder: Path) -> "Record":
        samples: list[dict[str, Any]] = []
        # A loss of power leaves the file without its end.
        with gzip.open(folder / SAMPLES, "rt") as lines, suppress(EOFError, zlib.error):
            samples.extend(map(json.loads, lines))
        metrics: Figures = {}
        for sample in samples:
            if sample.get("metrics") is not None:
                sample["metrics"] = metrics = metrics | sample["metrics"]
        return Record(json.loads((folder / SUMMARY).read_text()), samples)

    def during(self, from_s: float, to_s: float) -> list[dict[str, Any]]:
        start = self.summary["start"]
        return [it for it in self.samples if start and from_s <= it["at"] - start <= to_s]

    def usage(self, from_s: float, to_s: float) -> Figures | None:
        samples = self.during(from_s, to_s)
        if len(samples) < 2:
            return None

        def rate(key: str) -> float:
            return (samples[-1][key] - samples[0][key]) / (samples[-1]["at"] - samples[0]["at"])

        busy = max(self.summary["cores"] - rate("idle_s"), 0)
        return {
            "machines": 1,
            "busy_cores": busy,
            "process_cores": rate("process_s"),
            "stolen_cores": rate("stolen_s"),
            "busiest_percent": 100 * busy / self.summary["cores"],
            "largest_mib": max(sample["process_mib"] for sample in samples),
            "most_files": max(sample.get("files", 0) for sample in samples),
            "received_mb_s": rate("received") / 1e6,
            "sent_mb_s": rate("sent") / 1e6,
            "packets_per_s": rate("packets"),
        }

    def starved_s(self, from_s: float, to_s: float) -> float:
        spans = [
            (new["at"] - old["at"], (new["stolen_s"] - old["stolen_s"]) / self.summary["cores"])
            for old, new in pairwise(self.during(from_s, to_s))
        ]
        return sum(length for length, stolen in spans if stolen > STARVED_SHARE * length)

    def metrics(self, from_s: float, to_s: float) -> Figures:
        """Counters by the second, and each gauge's last value."""
        scrapes = [it for it in self.during(from_s, to_s) if it.get("metrics") is not None]
        if len(scrapes) < 2:
            return {}
        figures = dict(scrapes[-1]["metrics"])
        for name in filter(is_counter, figures):
            values = [scrape["metrics"].get(name, 0) for scrape in scrapes]
            # A counter that has fallen belongs to a node that restarted.
            growth = sum(new - old if new >= old else new for old, new in pairwise(values))
            figures[name] = growth / (scrapes[-1]["at"] - scrapes[0]["at"])
        return figures


def is_counter(name: str) -> bool:
    return name.partition("{")[0].endswith(("_total", "_sum", "_count"))


def merge(args: Namespace) -> int:
    report = write_report(args.halyard, args.outputs, args.report)
    print((args.report / "report.txt").read_text(), end="")
    return 0 if report["passed"] else 1


def write_report(halyard: Path, outputs: list[Path], into: Path) -> dict[str, Any]:
    folders = {path.parent for output in outputs for path in output.rglob(SUMMARY)}
    by_life = {}
    for folder in sorted(folders):
        record = Record.read(folder)
        life = record.summary["name"], record.summary.get("life")
        if by_life.setdefault(life, (folder, record))[1] != record:
            raise FleetError(f"there are different outputs of {record.summary['name']}")
    if not by_life:
        raise FleetError("those folders hold no machine's output")
    records = [record for _, record in by_life.values()]
    into.mkdir(parents=True, exist_ok=True)
    text, report = merge_slices(halyard, into, [folder / RESULT for folder, _ in by_life.values()])

    notes = sorted({note for record in records for note in record.summary["notes"]})
    if missing := records[0].summary["machines"] - len({name for name, _ in by_life}):
        notes.append(f"the output of {missing} machines is missing")
    phases = [phase_of(records, *phase) for phase in records[0].summary["phases"]]
    steps = [phase_of(records, *step) for record in records for step in record.summary["steps"]]
    text = "\n".join([steps_table(steps), *map(usage_table, phases), *notes, "", text])
    report |= {"usage": phases, "steps": steps, "notes": notes}
    (into / "report.txt").write_text(text)
    (into / "report.json").write_text(json.dumps(report))
    (into / "summary.txt").write_text(summary(report))
    (into / "metrics.txt").write_text("\n".join(map(metrics_table, phases + steps)))
    return report


def merge_slices(halyard: Path, into: Path, results: list[Path]) -> tuple[str, dict[str, Any]]:
    with tempfile.TemporaryDirectory() as scratch:
        command = [halyard.resolve(), "sim", "merge", "--survivors"]
        for number, result in enumerate(filter(Path.exists, results)):
            command.append(Path(scratch, f"{number}.json"))
            Path(command[-1]).write_bytes(lzma.decompress(result.read_bytes()))
        plot = ["--plot", into / "latency.svg"]
        told = subprocess.run([*command, *plot], check=False, capture_output=True, text=True)
        if not told.stdout:
            return f"The slices cannot be merged: {told.stderr}", {"passed": False}
        as_json = subprocess.run([*command, "--json"], check=False, capture_output=True).stdout
        return told.stdout, json.loads(as_json)


def phase_of(records: list[Record], name: str, from_s: float, to_s: float) -> dict[str, Any]:
    roles: dict[str, Figures] = defaultdict(lambda: defaultdict(float))
    metrics: dict[str, Figures] = defaultdict(lambda: defaultdict(float))
    machines, packets_by_network = {}, {}
    # Of each machine, the life that saw most of the phase.
    by_length = sorted(records, key=lambda record: len(record.during(from_s, to_s)))
    records = [*{record.summary["name"]: record for record in by_length}.values()]
    for record in sorted(records, key=lambda record: record.summary["role"]):
        role, usage = record.summary["role"], record.usage(from_s, to_s)
        machines[record.summary["name"]] = usage
        if usage:
            packets_by_network[record.summary["network"]] = usage.pop("packets_per_s")
        for key, value in (usage or {}).items():
            is_most = key in ("busiest_percent", "largest_mib", "most_files")
            roles[role][key] = max(roles[role][key], value) if is_most else roles[role][key] + value
        for key, value in record.metrics(from_s, to_s).items():
            metrics[role][key] += value
    busiest: dict[str, list[str]] = defaultdict(list)
    measured = [record.summary for record in records if machines[record.summary["name"]]]
    for each in sorted(measured, key=lambda it: -machines[it["name"]]["busiest_percent"]):
        busiest[each["role"]].append(each["name"])
    busiest = {role: busiest[role][:BUSIEST_NAMED] for role in roles}
    figures = {"roles": roles, "machines": machines, "busiest": busiest, "metrics": metrics}
    figures["packets_per_s"] = sum(packets_by_network.values())
    slices = [record for record in records if record.summary["role"] == SIMULATOR]
    starved = [(round(it.starved_s(from_s, to_s)), it.summary["name"]) for it in slices]
    starved_s = {each: seconds for seconds, each in sorted(starved, reverse=True) if seconds > 1}
    return {"name": name, "seconds": to_s - from_s, "starved_s": starved_s} | figures


def steps_table(steps: list[dict[str, Any]]) -> str:
    roles = sorted({role for step in steps for role in step["roles"]})
    title = "Steps, and our seconds of CPU"
    lines = [f"{title:<44}{'seconds':>9}" + "".join(f"{role:>9}" for role in roles)]
    for step in steps:
        cores = [step["roles"].get(role, {}).get("process_cores", 0) for role in roles]
        used = "".join(f"{each * step['seconds']:>9.0f}" for each in cores)
        lines.append(f"{step['name']:<44}{step['seconds']:>9.1f}{used}")
    return "\n".join(lines) + "\n"


def usage_table(phase: dict[str, Any]) -> str:
    lines = [f'Machines in "{phase["name"]}"']
    lines.append(" " * 12 + "".join(f"{title:>12}" for title in COLUMNS.values()))
    for role, figures in phase["roles"].items():
        lines.append(f"{role:<12}" + "".join(f"{round(figures[key], 2):>12g}" for key in COLUMNS))
    for role, names in phase["busiest"].items():
        each = (
            f"{name} {it['busiest_percent']:.0f}% "
            f"({it['process_cores']:.2f} cores ours, {it['stolen_cores']:.2f} stolen)"
            for name in names
            if (it := phase["machines"][name])
        )
        lines.append(f"Busiest {role}: {', '.join(each)}")
    lines += filter(None, [starvation(phase)])
    return "\n".join(lines) + "\n"


def metrics_table(phase: dict[str, Any]) -> str:
    lines = []
    for role, figures in phase["metrics"].items():
        lines.append(f'\n{role} in "{phase["name"]}", all nodes together')
        for name, value in sorted(figures.items()):
            kind = name.partition("{")[0]
            if not value or kind.endswith("_sum"):
                continue
            line = f"{value:>14.1f}{'/s' if is_counter(name) else '  '} {name}"
            if kind.endswith("_count"):
                total = figures.get(name.replace(kind, kind.removesuffix("count") + "sum"), 0)
                line += f", mean {total / value:.4g}"
            lines.append(line)
    return "\n".join(lines)
