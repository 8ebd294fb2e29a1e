"""One machine's part of a play. All machines go through the same stages together.

A world is made once. The nodes are then stopped, and every play runs on a fresh copy of their data.
"""

import fcntl
import gzip
import json
import lzma
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
from argparse import Namespace
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import Any

from layout import SERVER_NAME, SIMULATOR, FleetError, Layout, Machine, Port
from meeting import STRAGGLING_SHARE, Meeting, Progress, Stage, say
from node import Node, get
from prepare import any_config
from sampler import Sampler, measure_speed, network_id, parse_metrics
from zones import TRIALS, Cutter

START_WAIT_S = 180
CRASHES_ALLOWED = 3
# Beyond its share of the workers, a slice imports through so many more, in case one vanishes.
SPARE_ADMINS = 2
ENDING_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
# So many idle workers bring their shards back into ranges, which making a world can scatter.
MANY_WORKERS = 16
SHARDS_STILL_FOR_S, SHARDS_WAIT_S = 4, 40
LOG_END_BYTES = 200_000
RESULT, SAMPLES, SUMMARY, LOG = "result.json.xz", "samples.jsonl.gz", "machine.json", "node.log.gz"


def play(args: Namespace) -> int:
    layout = Layout.load(args.folder)
    machines = [it for it in layout.on_host(args.host) if args.name in (None, it.name)]
    if not machines:
        say(f"{args.host} has no part in this play")
        return 0
    if args.rejoin and any(machine.has(SIMULATOR) for machine in machines):
        raise FleetError("a simulator cannot rejoin a run")
    for folder in (args.data, args.out):
        folder.mkdir(parents=True, exist_ok=True)
    with (args.data / "play.pid").open("a+") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FleetError(f"a play is using {args.data}; `stop` ends it") from None
        lock.truncate(0)
        print(os.getpid(), file=lock, flush=True)
        for name in () if args.rejoin else (RESULT, SAMPLES, SUMMARY, LOG):
            for stale in args.out.rglob(name):
                stale.unlink()
        if len(machines) > 1:
            return play_several(layout, machines, args)
        part = SlicePart if machines[0].role == SIMULATOR else NodePart
        part(layout, machines[0], args).play()
    return 0


def play_several(layout: Layout, machines: list[Machine], args: Namespace) -> int:
    """Each in a process of its own, with its own folders in this host's."""
    plays = []
    for machine in machines:
        data, out = args.data / machine.name, args.out / machine.name
        out.mkdir(exist_ok=True)
        command = [sys.executable, *sys.argv, "--name", machine.name, "--data", data, "--out", out]
        with (out / "play.log").open("a" if args.rejoin else "w") as log:
            shown = None if machine == layout.conductor else log
            plays.append(subprocess.Popen(command, stdout=shown, stderr=shown))
    for number in ENDING_SIGNALS:
        signal.signal(number, lambda *_: [each.terminate() for each in plays])
    return max(abs(each.wait()) for each in plays)


def stop(args: Namespace) -> int:
    with (args.data / "play.pid").open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.kill(int(lock.read()), signal.SIGTERM)
            fcntl.flock(lock, fcntl.LOCK_EX)
    return 0


def shared_cores(layout: Layout, machine: Machine, slices_sharing: int) -> set[int]:
    """A slice uses the cores of all slices in its group, and a node only its own."""
    slices = layout.with_role(SIMULATOR)
    if machine not in slices:
        return set(machine.cores)
    first = slices.index(machine) // slices_sharing * slices_sharing
    return {core for each in slices[first : first + slices_sharing] for core in each.cores}


def copy_or_link(source: str, copy: str) -> None:
    """The files of rows never change, so a play can share them with its world."""
    is_of_rows = Path(source).parent.name in ("tables", "blobs")
    os.link(source, copy) if is_of_rows else shutil.copy2(source, copy)


class Part:
    """The stages. A subclass says what its kind of machine does in each."""

    def __init__(self, layout: Layout, machine: Machine, args: Namespace) -> None:
        self.layout, self.machine = layout, machine
        self.halyard, self.folder = args.halyard.resolve(), args.folder.resolve()
        self.server = (args.server or args.halyard).resolve()
        life = max(len([*args.out.rglob(SAMPLES)]), 1) if args.rejoin else 0
        self.data, self.out = args.data.resolve(), args.out / (f"life-{life}" if life else "")
        self.out.mkdir(exist_ok=True)
        self.workload = tomllib.loads((self.folder / "workload.toml").read_text())
        self.world = self.data / f"world-{layout.world}"
        self.keeps_world = any(map(machine.has, ("log", "store", SIMULATOR)))
        has_world = self.world.exists() or not self.keeps_world
        self.meeting = Meeting(layout, machine, Progress(has_world=has_world, life=life))
        self.cutter = Cutter(layout, machine)
        self.cores = shared_cores(layout, machine, args.slices_sharing)
        self.faults = sorted(
            [*self.workload.get("faults", []), *layout.faults], key=lambda fault: fault["at_s"]
        )
        self.notes: list[str] = []
        self.speed = measure_speed()
        # By time.monotonic(), when the node was started, and when it then was healthy.
        self.starts: dict[float, float] = {}
        self.began: list[tuple[str, float]] = []  # The steps outside the run, by time.monotonic().

    def play(self) -> None:
        for number in ENDING_SIGNALS:
            signal.signal(number, lambda *_: self.meeting.fail("was stopped"))
        sampler = Sampler(self.out / SAMPLES, self.meeting, self.pid, self.scrape)
        try:
            self.rejoin() if self.meeting.own.life else self.join()
            self.run()
            self.reach(Stage.PLAYED)
            self.begin("Done")
        except Exception as error:
            self.meeting.fail(str(error))
            self.notes += filter(None, [self.meeting.own.failure])
            raise
        finally:
            self.end()
            self.cutter.heal()
            sampler.end()
            self.summarise()
            self.meeting.leave()
        say("Done")

    def join(self) -> None:
        self.reach(Stage.PRESENT)
        if not self.meeting.all.has_world:
            self.make_world()
        self.pin()  # Only now, so that the world is made on all the cores that the play may use.
        self.begin("Starting on a copy of the world")
        self.start_from_world()
        self.reach(Stage.UP)
        self.settle()
        self.await_ranges()
        self.reach(Stage.SETTLED)

    def await_ranges(self) -> None:
        layout = self.layout
        if self.machine != layout.conductor or len(layout.with_role("sync")) < MANY_WORKERS:
            return
        deadline, moves = time.monotonic() + SHARDS_WAIT_S, []
        while time.monotonic() < deadline and (len(moves) < 2 or moves[-1] != moves[-2]):
            self.wait_for(SHARDS_STILL_FOR_S if moves else 0)
            pages = (get(layout, it, "/metrics") or "" for it in layout.with_role("log"))
            moves.append(
                sum(parse_metrics(it).get("halyard_map_shard_moves_total", 0) for it in pages)
            )
        say(f"Shards that had moved, every {SHARDS_STILL_FOR_S} s: {moves}")

    def wait_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.wait_until(lambda: time.monotonic() >= end)

    def pin(self) -> None:
        for thread in threading.enumerate() if self.cores else []:
            os.sched_setaffinity(thread.native_id or 0, self.cores)

    def make_world(self) -> None:
        for old in [*self.data.glob("world-*"), self.data / "live"]:
            shutil.rmtree(old, ignore_errors=True)
        (self.data / "live").mkdir()
        self.begin("Starting empty")
        self.start_empty()
        self.reach(Stage.UP_EMPTY)
        self.settle()
        self.reach(Stage.SETTLED_EMPTY)
        self.populate()
        self.reach(Stage.WORLD_MADE)
        self.stop()
        # No node starts again before the last has stopped, so the copies are of one history.
        self.reach(Stage.STOPPED)
        (self.data / "live").rename(self.world)

    def begin(self, step: str) -> None:
        self.began.append((step, time.monotonic()))

    def reach(self, stage: Stage) -> None:
        self.meeting.own.stage = stage
        self.wait_until(lambda: self.meeting.all.stage >= stage)
        say(f"All machines: {stage.name.lower().replace('_', ' ')}")

    def wait_until(self, is_done: Callable[[], object]) -> None:
        while not is_done():
            self.meeting.check()
            self.tend()
            start = self.meeting.start
            if start and not (self.out / SUMMARY).exists():
                self.summarise()  # Without it, a machine that loses power leaves no figures.
            due = start + self.faults[0]["at_s"] if start and self.faults else math.inf
            time.sleep(min(max(due - time.monotonic(), 0), 0.1))
            if time.monotonic() >= due:
                self.strike(self.faults.pop(0))

    def strike(self, fault: dict[str, Any]) -> None:
        if fault.get("how") == "cut":
            self.cutter.cut(fault["zone"]) if fault["begins"] else self.cutter.heal()
        elif fault.get("how") == "power" and self.machine == self.layout.conductor:
            say(f"POWER {'OFF' if fault['begins'] else 'ON'} for zone {fault['zone']} now")

    def summarise(self) -> None:
        starts = self.workload.get("phases") or [{"name": "the run", "at_s": 0}]
        ends = [phase["at_s"] for phase in starts[1:]] + [self.workload["duration_s"]]
        start = self.meeting.start
        is_conductor = self.machine == self.layout.conductor
        began = [(step, at - start) for step, at in self.began] if start and is_conductor else []
        lost = [
            f"{name} WAS LOST" + (f" at {at - start:.0f} s" if start else "")
            for name, at in self.meeting.lost.copy().items()
        ]
        summary = {
            "name": self.machine.name,
            "host": self.machine.host,
            "role": self.machine.role,
            "life": self.meeting.own.life,
            "cores": os.cpu_count(),
            "speed": self.speed,
            "starts": [*self.starts.items()],
            "network": network_id(),
            "machines": len(self.layout.machines),
            "start": self.meeting.start,
            "phases": [[it["name"], it["at_s"], end] for it, end in zip(starts, ends, strict=True)],
            "steps": [[step, at, end] for (step, at), (_, end) in pairwise(began)],
            "notes": self.notes + self.meeting.absences + lost,
        }
        (self.out / SUMMARY).write_text(json.dumps(summary))

    def pid(self) -> int | None: ...
    def scrape(self) -> str | None: ...
    def tend(self) -> None: ...
    def start_empty(self) -> None: ...
    def settle(self) -> None: ...
    def populate(self) -> None: ...
    def stop(self) -> None: ...
    def start_from_world(self) -> None: ...
    def rejoin(self) -> None: ...
    def run(self) -> None: ...
    def end(self) -> None: ...


class NodePart(Part):
    def __init__(self, layout: Layout, machine: Machine, args: Namespace) -> None:
        super().__init__(layout, machine, args)
        command = [self.server, "node", "--config", self.folder / "nodes" / f"{machine.name}.toml"]
        self.node = Node(layout, machine, command, self.data)
        if not args.rejoin:
            self.node.log.write_bytes(b"")

    def pid(self) -> int | None:
        return self.node.pid

    def scrape(self) -> str | None:
        return self.node.get("/metrics")

    def tend(self) -> None:
        self.node.revive()
        self.time_start()
        if self.node.crashes > CRASHES_ALLOWED:
            raise FleetError(f"the node keeps ending: {self.node.log.read_bytes()[-400:]!r}")

    def time_start(self) -> None:
        started = self.node.started_at
        if self.node.pid and started not in self.starts and self.node.is_healthy():
            self.starts[started] = time.monotonic()

    def strike(self, fault: dict[str, Any]) -> None:
        super().strike(fault)
        if "nodes" in fault:
            if self.machine.name in fault["nodes"] and fault["how"] == "restart":
                self.restart((self.meeting.start or 0) + fault["until_s"])
            elif self.machine.name in fault["nodes"]:
                self.node.stop(wait_s=0) if fault["begins"] else self.node.start()
        elif "zone" not in fault:
            at_s = time.monotonic() - (self.meeting.start or 0)
            if self.node.suffer(fault) and fault.get("kill") != "all":
                what = "killed" if "kill" in fault else "slowed"
                self.notes.append(f"{self.machine.name} was {what} at {at_s:.1f} s")
        elif fault["zone"] == self.machine.zone and fault["how"] == "power":
            if not (fault["begins"] or self.meeting.own.life):
                self.notes.append(f"{self.machine.host} KEPT ITS POWER")
        elif fault["zone"] == self.machine.zone:
            say(f"The zone {TRIALS[fault['how']] if fault['begins'] else 'returns'}")
            if fault["how"] == "pause":
                self.node.pause(fault["begins"])
            elif fault["how"] == "kill":
                self.node.stop(wait_s=0) if fault["begins"] else self.node.start()

    def restart(self, deadline: float) -> None:
        """By SIGTERM. The next node's turn comes at the deadline."""
        say("Restarting the node")
        self.node.stop()
        self.node.start()
        while not self.node.is_healthy() and time.monotonic() < deadline:
            time.sleep(0.1)
        if time.monotonic() >= deadline:
            self.notes.append(f"{self.machine.name} WAS NOT HEALTHY by the next node's restart")

    def start_empty(self) -> None:
        self.node.start()
        deadline = time.monotonic() + START_WAIT_S
        self.wait_until(lambda: time.monotonic() > deadline or self.node.is_healthy())
        if time.monotonic() > deadline:
            raise FleetError(f"the node is not healthy after {START_WAIT_S} s")

    def stop(self) -> None:
        self.node.stop()

    def start_from_world(self) -> None:
        shutil.rmtree(self.node.data, ignore_errors=True)
        if self.keeps_world and self.layout.spends_world:
            self.world.rename(self.node.data)
        elif self.keeps_world:
            shutil.copytree(self.world, self.node.data, copy_function=copy_or_link)
            # A cluster that knows itself for a copy announces every account's keys again, all
            # through the run. This one has lost no history.
            (self.node.data / "origin").unlink(missing_ok=True)
            # Or the copy would be written out during the run.
            subprocess.run(["sync", *self.node.data.rglob("*")], check=True)
        self.start_empty()

    def rejoin(self) -> None:
        """Starts on whatever its disk has kept. The run does not wait for it."""
        meeting, faults, self.faults = self.meeting, self.faults, []
        meeting.own.stage = Stage.PLAYED
        self.wait_until(lambda: meeting.start)
        start = meeting.start or 0
        self.faults = [it for it in faults if start + it["at_s"] > time.monotonic()]
        self.pin()
        self.node.start()
        self.wait_until(lambda: meeting.all.stage >= Stage.PLAYED or self.node.is_healthy())
        if not self.node.is_healthy():
            self.notes.append(f"{self.machine.name} WAS NOT HEALTHY after it rejoined")
        elif self.keeps_world:
            at_s = time.monotonic() - start
            self.notes.append(f"{self.machine.name} voted again at {at_s:.0f} s")

    def end(self) -> None:
        if self.meeting.own.stage < Stage.PLAYED or self.meeting.all.stage < Stage.PLAYED:
            time.sleep(3)  # The slices are stopped first, so that they blame nothing on this.
        self.node.stop(wait_s=0)
        self.node.stop_rivals()
        if self.node.crashes:
            self.notes.append(f"{self.machine.name} ENDED BY ITSELF {self.node.crashes} times")
        log = self.node.log.read_bytes()
        if len(log) > 2 * LOG_END_BYTES:
            log = log[:LOG_END_BYTES] + b"\n...\n" + log[-LOG_END_BYTES:]
        (self.out / LOG).write_bytes(gzip.compress(log))


class SlicePart(Part):
    def __init__(self, layout: Layout, machine: Machine, args: Namespace) -> None:
        super().__init__(layout, machine, args)
        self.process: subprocess.Popen[str] | None = None
        self.slices = layout.with_role(SIMULATOR)
        self.stand_ins: dict[str, subprocess.Popen[str]] = {}
        self.result = self.data / "result.json"
        self.result.unlink(missing_ok=True)

    def pid(self) -> int | None:
        return self.process and self.process.pid

    def admin(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [self.server, "admin", "--config", any_config(self.layout, self.folder), *words]
        return subprocess.run(command, check=False, capture_output=True, text=True)

    def give_up_lost_stores(self) -> None:
        """A cluster that starts on the world waits for every store, as after a power cut."""
        lost = {it.name for it in self.layout.with_role("store")} & self.meeting.lost.keys()
        if any(f"waiting for {name}" in self.admin("status").stdout for name in lost):
            self.admin("force-recovery", "--accept-lost-writes")

    def settle(self) -> None:
        if self.machine != self.layout.conductor:
            return
        deadline = time.monotonic() + START_WAIT_S
        keepers = {it.name for role in ("log", "store") for it in self.layout.with_role(role)}

        def is_in_order() -> bool:
            told = self.admin("status", "--json")
            status = json.loads(told.stdout or "null") or {"nodes": [], "problems": [told.stderr]}
            # The world may have been made with more workers or relays.
            planned = {it.name for it in self.layout.machines} - self.meeting.lost.keys()
            for gone in {node["name"] for node in status["nodes"]} - planned:
                self.admin("remove", gone)
            # A lost store cannot be removed, and its replicas are not rebuilt for minutes.
            lost = [it["name"] for it in status["nodes"] if it["name"] in keepers - planned]
            excused = (*(f"{name} " for name in lost), "short of a ready", "moving") if lost else ()
            problems = [it for it in status["problems"] if not it.startswith(excused)]
            if problems and time.monotonic() > deadline:
                raise FleetError(f"the cluster is not in order: {problems}")
            return not problems

        self.wait_until(is_in_order)

    def populate(self) -> None:
        flags = ["--save-world", self.data / "live" / "slice.json"]
        if self.simulate("world.toml", *flags) != 0:
            raise FleetError("could not make its part of the world")

    def lost_slices(self) -> list[Machine]:
        return [it for it in self.slices if it.name in self.meeting.lost]

    def tend(self) -> None:
        """The conductor makes a lost slice's part of the world, since others share its rooms."""
        is_starting = self.meeting.all.stage < self.meeting.own.stage == Stage.UP
        if is_starting and self.machine == self.layout.conductor:
            self.give_up_lost_stores()
        if self.meeting.own.stage != Stage.SETTLED_EMPTY:
            return
        for lost in self.lost_slices():
            if lost.name not in self.stand_ins:
                process = self.start_slice(lost, "world.toml", "--save-world", os.devnull)
                self.stand_ins[lost.name] = process
            elif self.stand_ins[lost.name].poll():
                raise FleetError(f"could not make {lost.name}'s part of the world")

    def stop(self) -> None:
        for process in self.stand_ins.values():
            process.kill()
            process.wait()

    def run(self) -> None:
        flags = ["--world", self.world / "slice.json", "--out", self.result]
        flags += [f"--without={self.place(lost)}" for lost in self.lost_slices()]
        code = self.simulate("workload.toml", *flags)
        is_one_of_many = STRAGGLING_SHARE * len(self.slices) >= 1
        is_spare = (self.meeting.start or is_one_of_many) and self.machine != self.layout.conductor
        if not self.result.exists():
            if not is_spare:
                raise FleetError(f"its slice ended with {code}, and gave no result")
            self.notes.append(f"{self.machine.name} WAS LOST: it ended with {code}")
        elif not is_spare:
            for cause in json.loads(self.result.read_text())["unfinished"]["examples"]:
                raise FleetError(cause)

    def place(self, machine: Machine) -> str:
        return f"{self.slices.index(machine) + 1}/{len(self.slices)}"

    def start_slice(
        self, part: Machine, workload: str, *flags: str | Path
    ) -> subprocess.Popen[str]:
        layout, slices, workers = self.layout, self.slices, self.layout.with_role("sync")

        def at(machine: Machine, port: int) -> str:
            if machine == part:
                return layout.listener(machine, port)
            return f"{socket.gethostbyname(machine.host)}:{layout.port(machine, port)}"

        command = [self.halyard, "sim", "run", self.folder / workload, *flags]
        command += [f"--slice={self.place(part)}", "--name=sim"]
        command += [f"--scale={layout.scale}", f"--server-name={SERVER_NAME}"]
        command += [f"--clock={at(layout.conductor, Port.CLOCK)}"]
        command += [f"--roll={at(layout.conductor, Port.ROLL)}"]
        # A process that dies closes its connections. A machine, or a zone in a trial, may not.
        if any(machine.zone or not machine.is_loopback for machine in layout.machines):
            command += ["--health-checks"]
        for worker in workers:
            command += [f"--url=http://{at(worker, Port.CLIENTS)}", f"--node={worker.name}"]
        first = slices.index(part) * len(workers) // len(slices)
        in_turn = workers[first:] + workers[:first]
        for worker in in_turn[: math.ceil(len(workers) / len(slices)) + SPARE_ADMINS]:
            command += [f"--admin=http://{at(worker, Port.ADMIN)}"]
        if self.workload["population"]["polls_by_shard"]:
            command += [f"--front={at(each, Port.FRONTS)}" for each in slices]
        environment = os.environ | {"HALYARD_ADMIN_PASSWORD": layout.admin_password}
        plan = tomllib.loads((self.folder / "plan.toml").read_text())
        environment["HALYARD_SIM_PARTITIONS"] = str(plan["partitions"])
        # Or each broken connection could cost a backtrace.
        environment["RUST_LIB_BACKTRACE"] = "0"
        stderr = subprocess.PIPE if part == self.machine else None
        return subprocess.Popen(command, env=environment, stderr=stderr, text=True)

    def simulate(self, workload: str, *flags: str | Path) -> int:
        self.process = process = self.start_slice(self.machine, workload, *flags)
        echo = threading.Thread(target=self.echo, args=[process], daemon=True)
        echo.start()
        self.wait_until(lambda: process.poll() is not None)
        echo.join()
        return process.returncode

    def echo(self, process: subprocess.Popen[str]) -> None:
        for line in process.stderr or ():
            say(line.rstrip())
            if step := re.match(r" *[\d.]+ s  ([A-Z].*?)(?: for .*)?$", line):
                self.begin(step[1])
            start = re.search(r"Playing for .* from Unix time ([\d.]+)", line)
            if start and self.machine == self.layout.conductor:
                self.meeting.start = time.monotonic() + float(start[1]) - time.time()

    def end(self) -> None:
        self.stop()
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                self.process.kill()
        if self.result.exists():
            (self.out / RESULT).write_bytes(lzma.compress(self.result.read_bytes()))
