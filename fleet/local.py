"""Plays a whole cluster on this machine: a process for each node, on cores of your choice."""

import os
import re
import resource
import shutil
import signal
import subprocess
import sys
from argparse import ArgumentTypeError, Namespace
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path

import namespaces
import uneven
from governor import Governor
from layout import SIMULATOR, FleetError, Layout, Port
from layout import cores as layout_cores
from merge import write_report
from play import ENDING_SIGNALS
from prepare import prepare


@dataclass(frozen=True)
class Crew:
    """The processes of one role."""

    role: str
    count: int
    cores: list[int]

    def cores_of(self, nth: int) -> list[int]:
        """Several share a core, or each has its part of them."""
        if self.count >= len(self.cores):
            return [self.cores[nth % len(self.cores)]]
        first, end = (len(self.cores) * each // self.count for each in (nth, nth + 1))
        return self.cores[first:end]


def cores(text: str) -> list[int]:
    try:
        wanted, allowed = layout_cores(text), sorted(os.sched_getaffinity(0))
    except ValueError as error:
        raise ArgumentTypeError(error) from None
    if not set(wanted) <= set(allowed):
        raise ArgumentTypeError(f"{text} are not among the cores that it may use: {allowed}")
    return wanted


def crew(text: str) -> Crew:
    found = re.fullmatch(r"([a-z+]+):(\d+)(?:@(.+))?", text)
    if not found:
        raise ArgumentTypeError(f"expected a role, a count and cores, as in sync:4@0-1, not {text}")
    own = cores(found[3]) if found[3] else sorted(os.sched_getaffinity(0))
    return Crew(found[1], int(found[2]), own)


def loopback(text: str) -> IPv4Address:
    if not (address := IPv4Address(text)).is_loopback:
        raise ArgumentTypeError("expected an address that begins with 127")
    return address


def run(args: Namespace) -> int:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    folder: Path = args.folder
    for stale in ("outputs", "report"):
        shutil.rmtree(folder / stale, ignore_errors=True)
    folder.mkdir(parents=True, exist_ok=True)

    args.hosts = folder / "hosts"
    args.hosts.write_text("".join(hosts_lines(args)))
    layout = prepare(args, has_proxies=args.round_trip_ms > 0)
    uneven.check(args, layout)
    governor = None if args.uneven is None else Governor(args, layout)
    hosts = [machine.host for machine in layout.machines if not machine.nth]
    of_slices = [core for machine in layout.with_role(SIMULATOR) for core in machine.cores]
    with ExitStack() as stack:
        within = namespaces.connect(stack, hosts) if "cut" in args.zone_trials else {}
        plays = {}
        for host in hosts:
            data, out = (folder / kind / host for kind in ("data", "outputs"))
            there = within.get(host, ())
            if args.round_trip_ms > 0 and (links := delayed_links(layout, host)):
                pinned = ["taskset", "-c", listed(args.link_cores or of_slices)]
                delay = [args.halyard.resolve(), "sim", "delay", *links]
                delay += [f"--round-trip-ms={args.round_trip_ms}"]
                proxy = start([*there, *pinned, *delay], out / "delay.log")
                stack.callback(proxy.wait)
                stack.callback(proxy.kill)
            play = [sys.executable, folder / "fleet.pyz", "play", "--host", host]
            play += ["--halyard", args.halyard, "--server", args.server or args.halyard]
            if args.zone_trials:
                # A real balancer serves every zone, so no core gets all of a worker's crowd.
                play += [f"--slices-sharing={args.zones}"]
            plays[host] = start([*there, *play, "--data", data, "--out", out], out / "play.log")
        for number in ENDING_SIGNALS:
            signal.signal(number, lambda *_: plays[layout.conductor.host].terminate())
        log = folder / "outputs" / layout.conductor.host / "play.log"
        print(f"Playing; the progress is in {log}", file=sys.stderr)
        if governor:
            governor.run(lambda: plays[layout.conductor.host].poll() is None)
        for each in plays.values():
            each.wait()
    for copy in [*folder.glob("data/*/live"), *folder.glob("data/*/*/live")]:
        shutil.rmtree(copy)

    report = write_report(args.halyard, [folder / "outputs"], folder / "report")
    if "phases" not in report:
        raise FleetError(f"the play gave no result: {'; '.join(report['notes']) or f'see {log}'}")
    summary = folder / "report/summary.txt"
    if governor:
        summary.write_text(governor.summary(report) + summary.read_text())
    print(summary.read_text(), end="")
    return 0 if report["passed"] else 1


def hosts_lines(args: Namespace) -> Iterator[str]:
    """Each process is a loopback host. But zones that are to be cut off are a host each."""
    # With the workers and relays last, another number of them leaves the world's hosts as they are.
    crews = sorted(args.crews, key=lambda each: each.role in ("relay", "sync"))
    of_nodes = sorted({core for each in crews if each.role != SIMULATOR for core in each.cores})
    places = [(each, nth) for each in crews for nth in range(each.count)]
    for place, (each, nth) in enumerate(places):
        is_node = each.role != SIMULATOR
        zone = 1 + nth % args.zones if is_node and args.zones > 0 else 0
        host = args.first_address + place
        if "cut" in args.zone_trials:
            host = f"{namespaces.NETWORK}.{1 + zone}"
        own = of_nodes if args.shared_cores and is_node else each.cores_of(nth)
        yield f"{each.role} {f'zone={zone} ' if zone else ''}{host}@{listed(own)}\n"


def listed(some_cores: list[int]) -> str:
    return ",".join(map(str, some_cores))


def delayed_links(layout: Layout, host: str) -> list[str]:
    return [
        f"{layout.address(node, Port.NODES)}={layout.address(node, Port.BEHIND_PROXY)}"
        for node in layout.on_host(host)
        if node.role != SIMULATOR
    ]


def start(command: list[str | Path], log: Path) -> subprocess.Popen[bytes]:
    """Out of the terminal's reach, so that Ctrl-C ends the play in order."""
    log.parent.mkdir(parents=True, exist_ok=True)
    with log.open("w") as file:
        return subprocess.Popen(command, stdout=file, stderr=file, start_new_session=True)
