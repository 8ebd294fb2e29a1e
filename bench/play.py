"""Plays one case once, on Halyard or on Synapse."""

import json
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cases import CASES, Script, Workload
from cores import all_cores, pinned, split_cores
from report import Run
from synapse_server import SERVER_NAME, synapse
from toml_writer import write_toml

ROOT = Path(__file__).resolve().parent.parent
SYNAPSE = "synapse"
#: Synapse takes in about this many polls a second, with time to spare.
SYNAPSE_POLLS_PER_S = 500


@dataclass(frozen=True)
class Player:
    simulator: Path
    #: Where Synapse's databases are kept once they are set up.
    worlds: Path
    #: Instead of each workload's duration.
    seconds: float | None

    def on_halyard(self, run: Run, server: Path) -> None:
        case = CASES[run.case]
        shares_cores = isinstance(case, Workload) and case.shares_cores
        server_cores, simulator_cores = (
            (all_cores(), all_cores()) if shares_cores else split_cores()
        )
        # The simulator appends its own executable, which this drops in favour of `server`.
        wrapper = [*pinned(server_cores), "sh", "-c", 'shift; exec "$0" "$@"', str(server)]
        if isinstance(case, Script):
            arguments = ["time", run.case, f"--scale={run.scale}", "--", *wrapper]
            run.figures = dict(self.simulate(run, simulator_cores, arguments) or [])
        else:
            workload = self.workload(run)
            workload["target"]["wrapper"] = wrapper
            self.play(run, case, workload, simulator_cores, [f"--scale={run.scale}"])

    def on_synapse(self, run: Run, case: Workload) -> None:
        server_cores, simulator_cores = split_cores()
        workload = self.workload(run)
        population = workload["population"]
        population |= {"passwords": True, "processes": 1}
        for kind in population["clients"]:
            kind["dialect"] = "msc4222"
        workload["prompt_s"] = 300
        workload["settle_s"] = 2 + population["devices"] / SYNAPSE_POLLS_PER_S
        if "initial_syncs_per_s" in workload["rooms"][0]:
            workload["rooms"][0]["initial_syncs_per_s"] = 0.5

        database, world = (self.worlds / run.case / name for name in ("database", "world.json"))
        naming = f"--server-name={SERVER_NAME}"
        if not (database.exists() and world.exists()):
            print(f"Setting Synapse up for {run.case}, once, in {world.parent}")
            world.parent.mkdir(parents=True, exist_ok=True)
            with (
                synapse(database, server_cores, setting_up=True) as (url, _),
                saved(workload) as file,
            ):
                saving = ["run", file, f"--url={url}", naming, f"--save-world={world}"]
                subprocess.run([self.simulator, "sim", *saving], check=True)
        with synapse(database, server_cores, setting_up=False) as (url, pid):
            arguments = [f"--url={url}", naming, f"--pids={pid}", f"--world={world}"]
            self.play(run, case, workload, simulator_cores, arguments)

    def workload(self, run: Run) -> dict[str, Any]:
        workload = tomllib.loads((ROOT / f"workloads/{run.case}.toml").read_text())
        if run.rate is not None:
            workload["rooms"][0]["messages_per_s"] = run.rate
            workload["duration_s"] = self.seconds or workload["duration_s"]
        return workload

    def play(
        self, run: Run, case: Workload, workload: dict[str, Any], cores: list[int], flags: list[str]
    ) -> None:
        with saved(workload) as file:
            report = self.simulate(run, cores, ["run", file, *flags])
        if report:
            run.figures = case.read(report)
            broken = (name for name, it in report["violations"].items() if it["count"])
            run.failures += [f"broke {name}" for name in broken]
            run.warnings += report["warnings"]

    def simulate(self, run: Run, cores: list[int], arguments: list[str]) -> Any:
        """Gives what the simulator printed, or `None` after noting why there is nothing."""
        command = [*pinned(cores), str(self.simulator), "sim", "--json", *arguments]
        played = subprocess.run(command, capture_output=True, text=True, check=False)
        if not played.stdout:
            said = played.stderr.partition("Stack backtrace:")[0]
            run.failures.append(said[-500:].strip())
            return None
        run.report = json.loads(played.stdout)
        return run.report


@contextmanager
def saved(workload: dict[str, Any]) -> Iterator[str]:
    """Yields the name of a temporary file that holds the workload."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        write_toml(Path(file.name), workload)
        yield file.name
