"""Trials in which a tenth of the workers die, or every node restarts, in turn or all at once."""

import math
from argparse import ArgumentTypeError
from itertools import groupby
from typing import Any

from layout import SIMULATOR, FleetError, Layout
from node import ALL_DOWN_S
from zones import STRIKES_AFTER_S, add_absence, add_phase

Table = dict[str, Any]

TRIALS = ("tenth", "roll", "all")


def trials(text: str) -> list[str]:
    if not set(listed := text.split(",")) <= set(TRIALS):
        raise ArgumentTypeError(f"expected some of {','.join(TRIALS)}")
    return listed


def add_trials(
    workload: Table, layout: Layout, hows: list[str], away_s: int, restart_s: int
) -> list[Table]:
    """Appends their phases, at the last phase's load. Gives their faults."""
    workers = layout.with_role("sync")
    if len(workers) < 2:
        raise FleetError("--node-trials needs two workers or more")
    if away_s < 3 or restart_s < 3:
        raise FleetError("--away-s and --restart-s must be 3 or more")
    faults = []
    for nth, how in enumerate(hows, 1):
        if how == "roll":
            faults += add_rolling_restart(workload, layout, f"{nth}: rolling restart of", restart_s)
        elif how == "all":
            faults += add_crash_of_all(workload, layout, f"{nth}: everything restarts", away_s)
        else:
            names = [it.name for it in workers[: math.ceil(len(workers) / 10)]]
            times = add_absence(workload, f"{nth}: a tenth of the workers", "is killed", away_s)
            faults += [{"nodes": names, "how": "kill", **time} for time in times]
    return faults


def add_crash_of_all(workload: Table, layout: Layout, name: str, away_s: int) -> list[Table]:
    """A second phase shows whether the cluster is calm after `away_s`."""
    names = [it.name for it in layout.machines if it.role != SIMULATOR]
    strikes_s = workload["duration_s"] + STRIKES_AFTER_S
    add_phase(workload, name, workload["duration_s"])
    add_phase(workload, f"{name}, afterwards", strikes_s + away_s)
    workload["duration_s"] = strikes_s + 2 * away_s
    times = [{"at_s": strikes_s, "begins": True}, {"at_s": strikes_s + ALL_DOWN_S, "begins": False}]
    return [{"nodes": names, "how": "kill", **time} for time in times]


def add_rolling_restart(workload: Table, layout: Layout, name: str, restart_s: int) -> list[Table]:
    """Each role has a phase, and each node `restart_s` to stop, start and be healthy."""
    nodes = sorted((it for it in layout.machines if it.role != SIMULATOR), key=lambda it: it.role)
    faults = []
    for role, machines in groupby(nodes, lambda it: it.role):
        add_phase(workload, f"{name} {role}", workload["duration_s"])
        workload["duration_s"] += STRIKES_AFTER_S
        for machine in machines:
            at_s = workload["duration_s"]
            workload["duration_s"] += restart_s
            due = {"at_s": at_s, "until_s": workload["duration_s"]}
            faults.append({"nodes": [machine.name], "how": "restart", **due})
    return faults
