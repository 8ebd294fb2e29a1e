"""Plays the shipped workloads against each server in turn, and reports every run."""

import argparse
import json
import os
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import tomli_w

from report import Run, plot, table
from synapse_server import synapse

ROOT = Path(__file__).resolve().parent.parent
SERVER_CORES = 8
SYNAPSE = "synapse"


@dataclass(frozen=True)
class Case:
    #: The ends of the names of the report's rows that this case is about.
    rows: tuple[str, ...]
    #: Messages a second in the first group of rooms.
    rates: tuple[float, ...]
    #: Synapse has its own, because it cannot keep up with the others. Empty if it does not play.
    synapse_rates: tuple[float, ...] = ()


DELIVERED = ("message delivered",)
MERGE = Case(("bulk change 1", "outside: message delivered"), (0,))
TIPS = tuple(
    f"{room}: {what}"
    for what in ("message delivered", "message accepted", "state accepted")
    for room in ("1 tip", "500 tips")
)
CASES = {
    "steady": Case(DELIVERED, (500, 1750, 3500, 7000), (1, 4)),
    "steady-federated": Case((*DELIVERED, "sent to a remote server"), (3500,)),
    "pairs": Case(DELIVERED, (2500, 5000, 12000, 20000), (10, 25)),
    "wake-10k": Case(DELIVERED, (1,), (0.1,)),
    "initial-sync": Case(("initial sync, warm",), (500,), (10,)),
    "merge-netsplit": MERGE,
    "merge-wipe": MERGE,
    "tips-500": Case(TIPS, (5,)),
}


def build(source: Path) -> Path:
    command = ["cargo", "build", "--release", "--locked", "--target-dir", str(source / "target")]
    subprocess.run(command, cwd=source, check=True)
    return source / "target/release/halyard"


def executable(name: str) -> Path:
    """`name` is a file, or else a git revision to build."""
    if Path(name).is_file():
        return Path(name).resolve()
    commit = subprocess.check_output(
        ["git", "rev-parse", f"{name}^{{commit}}"], cwd=ROOT, text=True
    )
    source = ROOT / "target/revisions" / commit.strip()
    source.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", name], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
    return build(source)


def pins() -> tuple[list[str], list[str]]:
    """Commands that give the server its cores, and the simulator the rest."""
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) < 2 * SERVER_CORES:
        raise SystemExit(f"The benchmarks need {2 * SERVER_CORES} cores; there are {len(cores)}.")
    server, simulator = cores[:SERVER_CORES], cores[SERVER_CORES:]
    return ["taskset", "-c", ",".join(server)], ["taskset", "-c", ",".join(simulator)]


def play(
    simulator: Path, name: str, server: Path | None, case: str, rate: float, seconds: float | None
) -> Run:
    """`server` is a Halyard executable, or `None` for Synapse."""
    server_pin, simulator_pin = pins()
    workload = tomllib.loads((ROOT / f"workloads/{case}.toml").read_text())
    workload["rooms"][0]["messages_per_s"] = rate
    workload["duration_s"] = seconds or workload["duration_s"]
    with ExitStack() as stack:
        if server is None:
            workload["target"] = stack.enter_context(synapse(server_pin))
            workload["population"]["passwords"] = True
            workload["prompt_s"] = 300
            for kind in workload["population"]["clients"]:
                kind["dialect"] = "msc4222"
            if "initial_syncs_per_s" in workload["rooms"][0]:
                workload["rooms"][0]["initial_syncs_per_s"] = 0.3
        else:
            # The simulator appends its own executable, which this drops in favour of `server`.
            swap = ["sh", "-c", 'shift; exec "$0" "$@"', str(server)]
            workload["target"]["wrapper"] = server_pin + swap
        file = stack.enter_context(tempfile.NamedTemporaryFile("w", suffix=".toml"))
        file.write(tomli_w.dumps(workload))
        file.flush()
        command = [*simulator_pin, str(simulator), "sim", "run", file.name, "--json"]
        played = subprocess.run(command, capture_output=True, text=True, check=False)
    report = json.loads(played.stdout) if played.stdout else None
    return Run(case, name, rate, CASES[case].rows, report, played.stderr[-500:])


def runs(args: argparse.Namespace) -> Iterator[Run]:
    this = args.halyard.resolve() if args.halyard else build(ROOT)
    others = {name: None if name == SYNAPSE else executable(name) for name in args.against}
    for case in args.cases:
        for _ in range(args.runs):
            for name, server in ({"halyard": this} | others).items():
                rates = (args.rates or CASES[case].rates) if server else CASES[case].synapse_rates
                for rate in rates:
                    yield play(this, name, server, case, rate, args.seconds)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument(
        "--against", nargs="+", default=[], help="'synapse', git revisions or Halyard executables"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rates", nargs="+", type=float, help="messages a second, for Halyard")
    parser.add_argument("--seconds", type=float, help="instead of each workload's duration")
    parser.add_argument("--halyard", type=Path, help="use this executable instead of building")
    parser.add_argument("--out", type=Path, default=ROOT / "target/bench")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)

    done: list[Run] = []
    for run in runs(args):
        done.append(run)
        print(*run.lines(), sep="\n")
        (args.out / "runs.json").write_text(json.dumps([vars(run) for run in done]))
    plot(done, args.out / "latency.png")
    print(f"\n{table(done)}\n\nThe reports and the plot are in {args.out}.")
    if not all(run.kept_promises() for run in done if run.server == "halyard"):
        raise SystemExit("A run failed or broke a promise.")


if __name__ == "__main__":
    main()
