"""Trials in which a whole zone is away, and the cutting of its network."""

import socket
import subprocess
from argparse import ArgumentTypeError
from itertools import cycle
from typing import Any

from layout import FleetError, Layout, Machine

Table = dict[str, Any]

# The power is cut from outside, when the conductor asks for it.
TRIALS = {"kill": "is killed", "cut": "is cut off", "pause": "is paused", "power": "loses power"}
# Into its phase, so that the requests that it catches are counted there.
STRIKES_AFTER_S = 1
# Of the routing table and of its rule.
ROUTING_NUMBER = 7400


def trials(text: str) -> list[str]:
    if not set(listed := text.split(",")) <= TRIALS.keys():
        raise ArgumentTypeError(f"expected some of {','.join(TRIALS)}")
    return listed


def add_trials(workload: Table, layout: Layout, hows: list[str], away_s: int) -> list[Table]:
    """Appends three phases for each trial, at the last phase's load. Gives their faults."""
    zones = sorted({machine.zone for machine in layout.machines if machine.zone})
    if not zones:
        raise FleetError("--zone-trials needs hosts with zones")
    if away_s < 3:
        raise FleetError("--away-s must be 3 or more")
    for machine in layout.machines if "cut" in hows else []:
        if machine.is_loopback or len({it.zone for it in layout.on_host(machine.host)}) > 1:
            raise FleetError(f"{machine.host} cannot be cut off: it is loopback, or in two zones")
    for machine in layout.machines if "power" in hows else []:
        if len({it.zone for it in layout.on_host(machine.host)}) > 1:
            raise FleetError(f"{machine.host} cannot lose power: not all of it is in one zone")
    faults = []
    for nth, (how, zone) in enumerate(zip(hows, cycle(zones)), 1):
        times = add_absence(workload, f"{nth}: zone {zone}", TRIALS[how], away_s)
        faults += [{"zone": zone, "how": how, **time} for time in times]
    return faults


def add_phase(workload: Table, name: str, at_s: float) -> None:
    phases = workload.setdefault("phases", [{"name": "the run", "at_s": 0}])
    phases.append({"name": name, "at_s": at_s, "load": phases[-1].get("load", 1)})


def add_absence(workload: Table, who: str, suffers: str, away_s: int) -> list[Table]:
    """Appends its three phases. Gives the times at which it begins and ends."""
    strikes_s = workload["duration_s"] + STRIKES_AFTER_S
    starts = {suffers: -STRIKES_AFTER_S, "stays away": away_s / 3, "returns": away_s}
    for what, after_s in starts.items():
        add_phase(workload, f"{who} {what}", strikes_s + after_s)
    workload["duration_s"] = strikes_s + 2 * away_s
    return [{"at_s": strikes_s, "begins": True}, {"at_s": strikes_s + away_s, "begins": False}]


class Cutter:
    """Silently drops this host's TCP to the other side, by routing it nowhere. Every host does so,
    which cuts both ways. The machines' own meeting is by UDP, and goes on."""

    def __init__(self, layout: Layout, machine: Machine) -> None:
        self._layout, self._machine = layout, machine
        self._is_cut = False

    def cut(self, zone: str) -> None:
        if self._machine.nth:
            return
        is_inside = self._machine.zone == zone
        beyond = {it.host for it in self._layout.machines if (it.zone == zone) != is_inside}
        table, self._is_cut = f"table {ROUTING_NUMBER}", True
        routes = [f"route replace {socket.gethostbyname(it)} dev lo {table}" for it in beyond]
        ip(*routes, f"rule add pref {ROUTING_NUMBER} ipproto tcp {table}")

    def heal(self) -> None:
        if self._is_cut:
            self._is_cut = False
            ip(f"rule del pref {ROUTING_NUMBER}", f"route flush table {ROUTING_NUMBER}")


def ip(*lines: str, within: tuple[str, ...] = ()) -> None:
    command = [*within, "ip", "-batch", "-"]
    done = subprocess.run(
        command, input="\n".join(lines), check=False, capture_output=True, text=True
    )
    if done.returncode != 0:
        raise FleetError(f"`ip` could not change the network: {done.stderr.strip()}")
