"""Keeps the machines in step. Each says how far it is, and the conductor answers how far all are.

Nothing but these few figures is exchanged: what a machine does follows from its own folder.
"""

import json
import socket
import threading
import time
from collections import defaultdict
from dataclasses import asdict, dataclass
from enum import IntEnum, auto

from layout import SIMULATOR, FleetError, Layout, Machine, Port

# Of all machines together, before the run starts.
REPORTS_PER_S = 400
SHORTEST_INTERVAL_S = 0.1
SILENCE_S = 120
LOST_AFTER_S = 30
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
        if failure := self.own.failure or self.all.failure:
            raise FleetError(failure)

    def fail(self, why: str) -> None:
        if not (self.own.failure or self.all.failure):
            self.own.failure = f"{self._machine.name} ({self._machine.host}): {why[:500]}"

    def leave(self) -> None:
        """Stays until the others can have heard how it ended."""
        self.own.stage = Stage.GONE
        time.sleep(3 * self._interval_s)
        deadline = time.monotonic() + (15 if self._tally else 0)
        while self.all.stage < Stage.GONE and time.monotonic() < deadline:
            time.sleep(0.05)

    def _report(self) -> None:
        link = socket.socket(type=socket.SOCK_DGRAM)
        link.settimeout(1)
        while True:
            try:
                conductor = self._layout.conductor
                link.connect((conductor.host, self._layout.port(conductor, Port.MEETING)))
                link.send(json.dumps([self._machine.name, asdict(self.own)]).encode())
                self.all = Progress(**json.loads(link.recv(4096)))
                self._heard_at = time.monotonic()
                if self.all.starts_in_s is not None and not self._tally:
                    # An answer that was held up makes the start seem later.
                    start = self._heard_at + self.all.starts_in_s
                    self.start = min(self.start or start, start)
            except OSError:
                pass
            # Once the run has started, only its end is news.
            is_playing = self.start is not None and self.own.stage < Stage.GONE
            for _ in range(4 if is_playing else 1):
                time.sleep(self._interval_s)
                if self.own.stage == Stage.GONE:
                    break


class Tally:
    """The conductor's side."""

    def __init__(self, meeting: Meeting, layout: Layout) -> None:
        self._meeting, self._layout = meeting, layout
        self._machines = {machine.name: machine for machine in layout.machines}
        self._each = {name: Progress() for name in self._machines}
        self._heard_at = dict.fromkeys(self._each, time.monotonic())
        self._failure: str | None = None
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(
            (layout.conductor.listens_on, layout.port(layout.conductor, Port.MEETING))
        )
        threading.Thread(target=self._serve, daemon=True).start()
        threading.Thread(target=self._watch, daemon=True).start()

    def _serve(self) -> None:
        while True:
            try:
                message, sender = self._socket.recvfrom(4096)
                name, fields = json.loads(message)
                if name in self._each:
                    self._hear(self._machines[name], Progress(**fields))
                    self._socket.sendto(json.dumps(asdict(self._of_all())).encode(), sender)
            except (OSError, ValueError, TypeError):
                continue

    def _hear(self, machine: Machine, progress: Progress) -> None:
        meeting, now = self._meeting, time.monotonic()
        if meeting.start and progress.life > self._each[machine.name].life:
            meeting.lost.pop(machine.name, None)
            if not machine.nth:
                left, back = self._heard_at[machine.name] - meeting.start, now - meeting.start
                meeting.absences.append(f"{machine.host} was away from {left:.0f} to {back:.0f} s")
        elif meeting.start and progress.stage >= Stage.SETTLED:
            meeting.lost.pop(machine.name, None)  # It was only starved.
        if machine.name not in meeting.lost:
            self._each[machine.name] = progress
            self._failure = self._failure or progress.failure
        self._heard_at[machine.name] = now

    def _of_all(self) -> Progress:
        start, everyone = self._meeting.start, list(self._each.values())
        return Progress(
            stage=min(each.stage for each in everyone),
            has_world=all(each.has_world for each in everyone),
            failure=self._failure,
            starts_in_s=None if start is None else start - time.monotonic(),
        )

    def _look_for_silent(self) -> None:
        """The cluster must outlive a node's machine, so the play does too. Once the run has
        started, it also outlives a slice's."""
        for machine in self._layout.machines:
            silence = time.monotonic() - self._heard_at[machine.name]
            progress = self._each[machine.name]
            if progress.stage == Stage.GONE:
                continue
            is_spare = not machine.has(SIMULATOR) or self._meeting.start is not None
            if progress.stage > Stage.ABSENT and is_spare:
                if silence > LOST_AFTER_S:
                    say(f"{machine.name} ({machine.host}) is lost, {silence:.0f} s ago")
                    progress.stage, progress.busy = Stage.GONE, 0
                    self._meeting.lost[machine.name] = self._heard_at[machine.name]
            elif silence > SILENCE_S:
                self._failure = self._failure or f"nothing is heard from {machine.host}"

    def _watch(self) -> None:
        while True:
            time.sleep(SUMMARY_INTERVAL_S)
            self._look_for_silent()
            by_role = defaultdict(list)
            for machine in self._layout.machines:
                by_role[machine.role].append(self._each[machine.name].busy)
            loads = [f"{role} {sum(b) / len(b):.0%}/{max(b):.0%}" for role, b in by_role.items()]
            least = self._of_all().stage
            last = [name for name, each in self._each.items() if each.stage == least]
            waiting = f"waiting for {len(last)}, such as {last[0]}"
            say(f"CPU, mean/most: {', '.join(loads)}; {waiting}")
