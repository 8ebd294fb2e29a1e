"""Plays each case against each server in turn, and reports every run."""

import argparse
import json
import subprocess
from collections.abc import Iterator
from itertools import product
from pathlib import Path

from cases import CASES, Script
from play import ROOT, SYNAPSE, Player
from report import Run, table

THIS = "halyard"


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


def runs(args: argparse.Namespace) -> Iterator[Run]:
    this = args.halyard.resolve() if args.halyard else build(ROOT)
    others = {name: executable(name) for name in args.against if name != SYNAPSE}
    servers = {THIS: this} | others
    player = Player(this, args.worlds.resolve(), args.seconds)
    for name, _ in product(args.cases, range(args.runs)):
        case = CASES[name]
        is_script = isinstance(case, Script)
        rates = [None] if is_script else args.rates or case.rates
        for scale, rate, server in product(args.scales or case.scales, rates, servers):
            run = Run(name, server, rate, scale)
            player.on_halyard(run, servers[server])
            yield run
        if SYNAPSE in args.against and not is_script:
            for rate in case.synapse_rates and (args.synapse_rates or case.synapse_rates):
                run = Run(name, SYNAPSE, rate, 1)
                player.on_synapse(run, case)
                yield run


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument(
        "--against", nargs="+", default=[], help="'synapse', git revisions or Halyard executables"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rates", nargs="+", type=float, help="messages a second, for Halyard")
    parser.add_argument("--synapse-rates", nargs="+", type=float, help="the same, for Synapse")
    parser.add_argument("--scales", nargs="+", type=float, help="factors on the cases' sizes")
    parser.add_argument("--seconds", type=float, help="the duration of the cases with rates")
    parser.add_argument("--halyard", type=Path, help="use this executable instead of building")
    parser.add_argument("--plot", action="store_true", help="also draw latency against load")
    parser.add_argument("--out", type=Path, default=ROOT / "target/bench")
    parser.add_argument(
        "--worlds", type=Path, default=ROOT / "target/worlds", help="keeps Synapse's databases"
    )
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)

    done: list[Run] = []
    for run in runs(args):
        done.append(run)
        print(run)
        (args.out / "runs.json").write_text(json.dumps([vars(run) for run in done]))
    print(f"\n{table(done)}\n\nThe reports are in {args.out}.")
    if args.plot:
        from plot import plot

        plot(done, args.out / "latency.png")
    if any(run.failures for run in done if run.server == THIS):
        raise SystemExit("A run failed or broke a promise.")


if __name__ == "__main__":
    main()
