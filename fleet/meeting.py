"""Keeps the machines in step. Each says how far it is, and the conductor answers how far all are.

Nothing but these few figures is exchanged: what a machine does follows from its own folder.
"""

import json
import socket
import threading
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum, auto

from layout import FleetError, Layout, Machine, Port

# Of all machines together, before the run starts.
REPORTS_PER_S = 400
SHORTEST_INTERVAL_S = 0.1
SILENCE_S = 120
LOST_AFTER_S = 30
# So many machines may be left behind at a step of the start, if they keep no data.
STRAGGLING_SHARE = 0.02
SUMMARY_INTERVAL_S = 10


class Stage(IntEnum):
    ABSENT = auto()
    PRESENT = auto()
    UP_EMPTY = auto()
    SETTLED_EMPTY = auto()
    WORLD_MADE = auto()
    STOPPED = auto()
    UP = auto()
    SETTLED = auto()
    PLAYED = auto()
    GONE = auto()


@dataclass
class Progress:
    """Of one machine, or of all together."""

    stage: int = Stage.ABSENT
    has_world: bool = False
    failure: str | None = None
    busy: float = 0.0
    starts_in_s: float | None = None
    is_dismissed: bool = False  # Only in answers: the run will start without this machine.
    life: int = 0  # How often it has rejoined this run.


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {text}", flush=True)


class Meeting:
    def __init__(self, layout: Layout, machine: Machine, own: Progress) -> None:
        self.own, self.all = own, Progress()
        self.start: float | None = None  # Of the run, by time.monotonic().
        # Only the conductor knows these: when each lost machine was last heard, and who rejoined.
        self.lost: dict[str, float] = {}
        self.absences: list[str] = []
        self._layout, self._machine = layout, machine
        self._interval_s = max(len(layout.machines) / REPORTS_PER_S, SHORTEST_INTERVAL_S)
        self._heard_at = time.monotonic()
        self._tally = Tally(self, layout) if machine == layout.conductor else None
        threading.Thread(target=self._report, daemon=True).start()

    def check(self) -> None:
        if time.monotonic() - self._heard_at > SILENCE_S:
            self.fail(f"{self._layout.conductor.host} does not answer")
        if self.all.is_dismissed:
            self.fail("the play has gone on without it")
        if failure := self.own.failure or self.all.failure:
            raise FleetError(failure)

    def fail(self, why: str) -> None:
        if not (self.own.failure or self.all.failure):
            self.own.failure = f"{self._machine.name} ({self._machine.host}): {why[:500]}"

    def leave(self) -> None:
        """Stays until the others can have heard how it ended."""
        self.own.stage = Stage.GONE
        time.sleep(5 * SHORTEST_INTERVAL_S)
        deadline = time.monotonic() + (15 if self._tally else 0)
        while self.all.stage < Stage.GONE and time.monotonic() < deadline:
            time.sleep(0.05)

    def _report(self) -> None:
        """News travels at once, both ways. The regular reports make up for lost packets."""
        link, conductor = socket.socket(type=socket.SOCK_DGRAM), self._layout.conductor
        link.settimeout(SHORTEST_INTERVAL_S)
        told, told_at = None, 0.0
        while True:
            news, now = (self.own.stage, self.own.failure), time.monotonic()
            is_due = now - told_at >= self._interval_s * (4 if self.start else 1)
            try:
                if is_due or news != told or self.own.stage == Stage.GONE and not self._tally:
                    told, told_at = news, now
                    link.connect((conductor.host, self._layout.port(conductor, Port.MEETING)))
                    link.send(json.dumps([self._machine.name, vars(self.own)]).encode())
                while True:
                    self._hear(Progress(**json.loads(link.recv(4096))))
            except OSError:
                time.sleep(max(now + SHORTEST_INTERVAL_S - time.monotonic(), 0))

    def _hear(self, progress: Progress) -> None:
        self.all, self._heard_at = progress, time.monotonic()
        if progress.starts_in_s is not None and not self._tally:
            # An answer that was held up makes the start seem later.
            start = self._heard_at + progress.starts_in_s
            self.start = min(self.start or start, start)


class Tally:
    """The conductor's side."""

    def __init__(self, meeting: Meeting, layout: Layout) -> None:
        self._meeting, self._layout = meeting, layout
        self._machines = {machine.name: machine for machine in layout.machines}
        self._each = {name: Progress() for name in self._machines}
        self._heard_at = dict.fromkeys(self._each, time.monotonic())
        self._addresses: dict[str, tuple[str, int]] = {}
        self._dismissed: set[str] = set()  # Lost before the run.
        self._advanced_at = time.monotonic()  # When any machine last reached a stage.
        self._failure: str | None = None
        self._all = Progress()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self._socket.settimeout(SHORTEST_INTERVAL_S)
        self._socket.bind(
            (layout.conductor.listens_on, layout.port(layout.conductor, Port.MEETING))
        )
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        told, summarised_at = None, time.monotonic()
        while True:
            began = time.monotonic()
            while time.monotonic() < began + SHORTEST_INTERVAL_S:
                with suppress(OSError, ValueError, TypeError, KeyError):
                    message, sender = self._socket.recvfrom(4096)
                    name, fields = json.loads(message)
                    self._hear(self._machines[name], Progress(**fields))
                    self._addresses[name] = sender
                    self._tell(name)
            if time.monotonic() > began + LOST_AFTER_S / 3:  # This machine has stood still.
                self._heard_at |= dict.fromkeys(self._awaited(), time.monotonic())
            self._look_for_silent()
            self._look_for_stragglers()
            self._sum_up()
            news = self._all.stage, self._failure, self._meeting.start, len(self._dismissed)
            for name in self._addresses if news != told else ():
                self._tell(name)
            told = news
            if began > summarised_at + SUMMARY_INTERVAL_S:
                summarised_at = began
                self._say_summary()

    def _tell(self, name: str) -> None:
        start = self._meeting.start
        self._all.starts_in_s = None if start is None else start - time.monotonic()
        self._all.is_dismissed = name in self._dismissed
        with suppress(OSError):
            self._socket.sendto(json.dumps(vars(self._all)).encode(), self._addresses[name])

    def _hear(self, machine: Machine, progress: Progress) -> None:
        meeting, now = self._meeting, time.monotonic()
        if machine.name in self._dismissed:
            return
        if progress.stage > self._each[machine.name].stage:
            self._advanced_at = now
        meeting.lost.pop(machine.name, None)
        if meeting.start and progress.life > self._each[machine.name].life and not machine.nth:
            left, back = self._heard_at[machine.name] - meeting.start, now - meeting.start
            meeting.absences.append(f"{machine.host} was away from {left:.0f} to {back:.0f} s")
        self._each[machine.name], self._heard_at[machine.name] = progress, now
        self._failure = self._failure or progress.failure

    def _awaited(self) -> list[str]:
        return [name for name, each in self._each.items() if each.stage != Stage.GONE]

    def _sum_up(self) -> None:
        everyone = self._each.values()
        self._all = Progress(
            stage=min(each.stage for each in everyone),
            has_world=all(each.has_world for each in everyone),
            failure=self._failure,
        )

    def _lose(self, name: str, why: str) -> None:
        say(f"{name} ({self._machines[name].host}) is lost: {why}")
        progress = self._each[name]
        progress.has_world |= progress.stage == Stage.ABSENT
        progress.stage, progress.busy = Stage.GONE, 0
        self._meeting.lost[name] = self._heard_at[name]
        if self._meeting.start is None:
            self._dismissed.add(name)

    def _look_for_silent(self) -> None:
        """The cluster must outlive a node's machine, and the run a slice's."""
        now = time.monotonic()
        for name in self._awaited():
            silence = now - self._heard_at[name]
            if self._each[name].stage > Stage.ABSENT and silence > LOST_AFTER_S:
                self._lose(name, f"it has been silent for {silence:.0f} s")
            elif silence > SILENCE_S and not self._failure:
                self._failure = f"nothing is heard from {self._machines[name].host}"

    def _look_for_stragglers(self) -> None:
        is_starting = self._all.stage in (Stage.ABSENT, Stage.PRESENT, Stage.STOPPED)
        if not is_starting or time.monotonic() < self._advanced_at + LOST_AFTER_S:
            return
        if len(last := self._last()) <= STRAGGLING_SHARE * len(self._each):
            for machine in last:
                if not (machine.has("log") or machine.has("store")):
                    self._lose(machine.name, "it does not come up")

    def _last(self) -> list[Machine]:
        return [it for it in self._layout.machines if self._each[it.name].stage == self._all.stage]

    def _say_summary(self) -> None:
        by_role, last = defaultdict(list), self._last()
        for machine in self._layout.machines:
            by_role[machine.role].append(self._each[machine.name].busy)
        loads = [f"{role} {sum(b) / len(b):.0%}/{max(b):.0%}" for role, b in by_role.items()]
        waiting = f"waiting for {len(last)}, such as {last[0].name} ({last[0].host})"
        say(f"CPU, mean/most: {', '.join(loads)}; {waiting}")
