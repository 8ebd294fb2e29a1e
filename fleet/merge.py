"""Turns the machines' output folders into one report, with what each role used in each phase."""

import json
import lzma
import subprocess
import tempfile
from argparse import Namespace
from collections import defaultdict
from pathlib import Path
from typing import Any

from layout import SIMULATOR, FleetError
from play import RESULT, SUMMARY
from record import Figures, Record, is_counter
from summary import starvation, summary
from time_spent import time_spent

BUSIEST_NAMED = 3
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
    results = {
        name: it / RESULT for (name, _), (it, _) in by_life.items() if (it / RESULT).exists()
    }
    text, report = merge_slices(halyard, into, [*results.values()])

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
    (into / "time.txt").write_text(time_spent(records, results, phases))
    return report


def merge_slices(halyard: Path, into: Path, results: list[Path]) -> tuple[str, dict[str, Any]]:
    with tempfile.TemporaryDirectory() as scratch:
        command = [halyard.resolve(), "sim", "merge", "--survivors"]
        for number, result in enumerate(results):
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
