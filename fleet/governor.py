"""Makes this machine's nodes run as if each had a small machine of its own.

A node has an allowance of CPU. Once it is ahead of that it is stopped, until time has caught up. In
a spell it is also stopped for a part of every 50 ms, and that time is lost to it.
"""

import json
import math
import os
import random
import signal
import time
import tomllib
from argparse import Namespace
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from statistics import mean
from threading import Timer
from typing import Any

import uneven
from layout import NODE_ROLES, SIMULATOR, Layout, Machine
from node import PID_FILE, leads_log
from play import SUMMARY
from uneven import LOG_LEADER, MEASURED_S, Spell

STEP_S = 0.001
STALL_EVERY_S = 0.05
# A machine cannot save time up. This much makes up for the length of a step.
SAVINGS_S = 0.005
# No signal ends a system call, so a node can run far ahead. It then pays in stops of this length.
LONGEST_STOP_S = 0.04
# A step that takes longer shows that the real machine is too busy.
LATE_STEP_S = 0.01
# What begins in a spell can end this much later.
AFTERMATH_S = 3


class Process:
    """Counts a process's CPU without that of its threads of low priority, which get idle time."""

    def __init__(self, pid: int) -> None:
        self.pid, self._handle = pid, os.pidfd_open(pid)
        self._idlers: dict[str, int] = {}
        self._is_stopped = False
        self._counted_s = self._cpu_s()

    def _cpu_s(self) -> float:
        cpu_clock = 2 - 8 * (self.pid + 1)  # As clock_getcpuclockid(3) makes it.
        idlers_ns = (int(os.pread(file, 32, 0).split()[0]) for file in self._idlers.values())
        return time.clock_gettime(cpu_clock) - sum(idlers_ns) / 1e9

    def find_idlers(self) -> None:
        usual = os.getpriority(os.PRIO_PROCESS, self.pid)
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):
                is_idler = os.getpriority(os.PRIO_PROCESS, int(thread.name)) > usual
                if is_idler and thread.name not in self._idlers:
                    self._idlers[thread.name] = os.open(thread / "schedstat", os.O_RDONLY)
                    self._counted_s = self._cpu_s()

    def take_used_s(self) -> float:
        before, self._counted_s = self._counted_s, self._cpu_s()
        return self._counted_s - before

    def hold(self, is_stopped: bool) -> None:
        if is_stopped != self._is_stopped:
            signal.pidfd_send_signal(self._handle, signal.SIGSTOP if is_stopped else signal.SIGCONT)
            self._is_stopped = is_stopped

    def release(self) -> None:
        with suppress(OSError):
            self.hold(False)
        for file in (self._handle, *self._idlers.values()):
            os.close(file)


class SmallMachine:
    def __init__(self, node: Machine, speed: float, spells: list[Spell], folder: Path) -> None:
        self.node, self.speed = node, speed
        self.allowance = math.inf  # In cores.
        self.spells = [it for it in spells if it.node == node.name]
        self._folder, self._dice = folder, random.Random(node.name)
        self._process: Process | None = None
        self._used_s: dict[int, float] = {}  # By the second of the run.
        self._worked_until = self._debt_s = self._stalled_until = self._next_stall = 0.0

    def look(self) -> None:
        """Finds the node's process, which may have been started again."""
        data = self._folder / "data" / self.node.host
        with suppress(OSError, ValueError):
            if not self._process:
                own = data / self.node.name
                pid = int(((own if own.exists() else data) / PID_FILE).read_text())
                config = (self._folder / "nodes" / f"{self.node.name}.toml").resolve()
                if str(config) not in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                    return
                self._process = Process(pid)
            self._process.find_idlers()

    def step(self, at_s: float, step_s: float, savings_s: float) -> None:
        if not self._process:
            return
        try:
            used_s = self._process.take_used_s()
            self._used_s[int(at_s)] = self._used_s.get(int(at_s), 0) + used_s
            if self.allowance < math.inf:
                self._process.hold(self._must_wait(used_s, at_s, step_s, savings_s))
        except OSError:
            self.release()

    def _must_wait(self, used_s: float, at_s: float, step_s: float, savings_s: float) -> bool:
        if at_s >= self._next_stall:
            loss = sum(it.loss for it in self.spells if it.from_s <= at_s < it.to_s)
            round_s = STALL_EVERY_S * self._dice.uniform(0.5, 1.5)
            self._stalled_until, self._next_stall = at_s + round_s * loss, at_s + round_s
        is_stalled = at_s < self._stalled_until
        paid_s = 0 if is_stalled else min(self._debt_s, step_s / 2)
        # When the small machine would be through with what the node has done.
        until = self._worked_until + used_s / self.allowance + paid_s + step_s * is_stalled
        self._worked_until = min(max(until, at_s - savings_s), at_s + LONGEST_STOP_S)
        self._debt_s += max(until - self._worked_until, 0) - paid_s
        return is_stalled or self._worked_until > at_s

    def release(self) -> None:
        if self._process:
            self._process.release()
        self._process = None

    def cores(self, from_s: float, to_s: float) -> float:
        seconds = range(int(from_s), int(to_s))
        return sum(self._used_s.get(it, 0) for it in seconds) / max(len(seconds), 1)


class Governor:
    def __init__(self, args: Namespace, layout: Layout) -> None:
        self._args, self._layout = args, layout
        self._end_s = tomllib.loads((args.folder / "workload.toml").read_text())["duration_s"]
        self._spells = uneven.spells(args, layout, self._end_s)
        speeds = uneven.speeds(layout, args.seed)
        self._machines = {
            node.name: SmallMachine(node, speeds[node.name], self._spells, args.folder)
            for node in layout.machines
            if node.role != SIMULATOR
        }
        self._needs: dict[str, float] = {}
        self._late_s = 0.0

    def run(self, is_playing: Callable[[], bool]) -> None:
        """Returns when the run is over, with every node let go."""
        while not (start := self._start()):
            if not is_playing():
                return
            time.sleep(0.2)
        for place, spell in enumerate(self._spells):
            if spell.node == LOG_LEADER:
                # In a thread, since nodes that the governor has stopped could not answer it.
                aiming = Timer(start + spell.from_s - 1 - time.monotonic(), self._aim, [place])
                aiming.daemon = True
                aiming.start()
        os.sched_setaffinity(0, self._layout.with_role(SIMULATOR)[-1].cores)
        with suppress(PermissionError):  # Its steps are short, and must be on time.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        try:
            self._govern(start, is_playing)
        finally:
            os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
            for machine in self._machines.values():
                machine.release()

    def _aim(self, place: int) -> None:
        """Gives a spell to the node that leads the log."""
        for machine in self._with_role("log"):
            if leads_log(self._layout, machine.node):
                self._spells[place] = replace(self._spells[place], node=machine.node.name)
                machine.spells.append(self._spells[place])
                return

    def _start(self) -> float | None:
        with suppress(OSError, ValueError):
            for path in (self._args.folder / "outputs").rglob(SUMMARY):
                return json.loads(path.read_text())["start"]
        return None

    def _govern(self, start: float, is_playing: Callable[[], bool]) -> None:
        last_s, next_look_s, catch_up_s = time.monotonic() - start, -math.inf, 0.0
        while (at_s := time.monotonic() - start) < self._end_s:
            step_s, last_s = at_s - last_s, at_s
            # The nodes may make up for a stall of the real machine, for a while.
            lost_s = step_s if step_s > LATE_STEP_S and self._needs else 0
            catch_up_s = max(catch_up_s - step_s / 4, 0) + lost_s
            self._late_s += lost_s
            if at_s >= self._args.uneven and not self._needs:
                self._give_allowances()
            for machine in self._machines.values():
                machine.step(at_s, step_s, SAVINGS_S + catch_up_s)
            if at_s >= next_look_s:
                if not is_playing():
                    return
                # One at a time, so that no step is long.
                machines = [*self._machines.values()]
                machines[int(at_s * 20) % len(machines)].look()
                next_look_s = (math.floor(at_s * 20) + 1) / 20
            time.sleep(STEP_S)

    def _with_role(self, role: str) -> list[SmallMachine]:
        return [it for it in self._machines.values() if it.node.role == role]

    def _give_allowances(self) -> None:
        args = self._args
        for role in filter(self._with_role, NODE_ROLES):
            used = [it.cores(args.uneven - MEASURED_S, args.uneven) for it in self._with_role(role)]
            # Any of the log's nodes may come to lead it.
            need = args.need.get(role) or max(max(used) if role == "log" else mean(used), 0.001)
            self._needs[role] = need
            for machine in self._with_role(role):
                machine.allowance = need / (uneven.BUSY | args.busy)[role] * machine.speed

    def summary(self, report: dict[str, Any]) -> str:
        needs = ",".join(f"{role}:{cores:.3f}" for role, cores in self._needs.items())
        lines = [f"Uneven machines, with --need {needs}"]
        calm_until = min((it.from_s for it in self._spells), default=self._end_s)
        for role in self._needs:
            own = sorted(self._with_role(role), key=lambda it: it.speed)
            shares = (it.cores(self._args.uneven, calm_until) / it.allowance for it in own)
            lines.append(f"  {role}, slowest first, used {' '.join(f'{it:.0%}' for it in shares)}")
        lines += (self._describe(spell, report) for spell in self._spells if self._needs)
        if too_large := [
            name for name, it in self._machines.items() if math.inf > it.allowance > 1
        ]:
            lines.append(f"THE ALLOWANCE IS OVER ONE CORE FOR {', '.join(too_large)}")
        if (late := self._late_s / max(self._end_s - self._args.uneven, 1)) > 0.01:
            lines.append(f"THIS MACHINE WAS TOO BUSY TO KEEP THE ALLOWANCES {late:.0%} OF THE TIME")
        return "\n".join(lines) + "\n"

    def _describe(self, spell: Spell, report: dict[str, Any]) -> str:
        if not (machine := self._machines.get(spell.node)):
            return f"NO NODE LED THE LOG AT {spell.from_s:.0f} S, SO THAT SPELL WAS NOT PLAYED"
        used = machine.cores(spell.from_s, spell.to_s) / (machine.allowance * (1 - spell.loss))
        seconds = {int(at): it for at, it in report.get("by_second", {}).items()}
        means_ms = [
            it["total_us"] / max(it["deliveries"], 1) / 1000
            for at, it in seconds.items()
            if spell.from_s <= at - min(seconds) < spell.to_s + AFTERMATH_S
        ]
        return (
            f"  {spell.from_s:.0f} to {spell.to_s:.0f} s: {spell.node} lost {spell.loss:.0%} "
            f"of its speed of {machine.speed:.2f}, and used {used:.0%} of the rest; "
            f"the worst second's deliveries took {max(means_ms, default=0):.0f} ms on average"
        )
