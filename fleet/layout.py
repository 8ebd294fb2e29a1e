"""Which machine plays which part, and at which ports."""

import ipaddress
import json
import re
from dataclasses import asdict, dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any

SIMULATOR = "sim"
NODE_ROLES = ("log", "store", "relay", "sync")
SERVER_NAME = "halyard.test"


class FleetError(Exception):
    """Ends the command with its message."""


class Port(IntEnum):
    """Counted from the first port. A host's further machines have the next `PER_MACHINE` each. From
    `REMOTES` there is one for each remote server, and from `FRONTS` one for each slice and worker.
    """

    NODES = 0
    CLIENTS = 1
    ADMIN = 2
    MEETING = 3
    CLOCK = 4
    BEHIND_PROXY = 5  # Where a node listens if a proxy has its port for nodes.
    ROLL = 6
    PER_MACHINE = 10
    REMOTES = 500
    FRONTS = 1000


@dataclass(frozen=True)
class Machine:
    """A node or a slice. A host may have several."""

    host: str
    name: str
    role: str  # A node's roles with + between them, or SIMULATOR.
    nth: int  # Its place on its host.
    zone: str | None
    cores: list[int] = field(repr=False)  # Empty for all.

    def has(self, role: str) -> bool:
        return role in self.role.split("+")

    @property
    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return False

    @property
    def listens_on(self) -> str:
        return self.host if self.is_loopback else "0.0.0.0"


@dataclass(frozen=True)
class Layout:
    machines: list[Machine]
    first_port: int
    scale: float
    faults: list[
        dict[str, Any]
    ]  # Beside the workload's, with `slow`, `zone` or `nodes` for `kill`.
    world: str  # Differs whenever the accounts, the rooms or the machines that keep them do.
    admin_password: str
    spends_world: bool  # The play changes the world itself, and not a copy.

    def with_role(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.has(role)]

    @property
    def conductor(self) -> Machine:
        """Plays the first slice, whose clock and start hold for all."""
        return self.with_role(SIMULATOR)[0]

    def on_host(self, host: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.host == host]

    def port(self, machine: Machine, port: int) -> int:
        if port == Port.FRONTS:
            port += machine.nth * len(self.with_role("sync"))
        elif port < Port.PER_MACHINE:
            port += machine.nth * Port.PER_MACHINE
        return self.first_port + port

    def address(self, machine: Machine, port: int) -> str:
        return f"{machine.host}:{self.port(machine, port)}"

    def listener(self, machine: Machine, port: int) -> str:
        return f"{machine.listens_on}:{self.port(machine, port)}"

    def save(self, folder: Path) -> None:
        (folder / "layout.json").touch(0o600)
        (folder / "layout.json").write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(folder: Path) -> "Layout":
        fields = json.loads((folder / "layout.json").read_text())
        return Layout(**fields | {"machines": [Machine(**each) for each in fields["machines"]]})


def cores(text: str) -> list[int]:
    if not re.fullmatch(r"\d+(-\d+)?(,\d+(-\d+)?)*", text, re.ASCII):
        raise ValueError(f"expected cores such as 0-3,8, not {text}")
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [core for span in spans for core in range(min(span), max(span) + 1)]


def read_hosts(path: Path) -> list[Machine]:
    machines: list[Machine] = []
    for number, line in enumerate(path.read_text().splitlines(), 1):
        try:
            read_line(line.partition("#")[0].split() or [SIMULATOR], machines)
        except ValueError as error:
            raise FleetError(f"{path}, line {number}: {error}") from None
    if not any(machine.has(SIMULATOR) for machine in machines):
        raise FleetError(f"{path} lists no {SIMULATOR} host")
    return machines


def read_line(words: list[str], machines: list[Machine]) -> None:
    role, zone = words[0], None
    if role != SIMULATOR and not set(role.split("+")) <= set(NODE_ROLES):
        raise ValueError(f"expected {', '.join(NODE_ROLES)} or {SIMULATOR}, not {role}")
    for word in words[1:]:
        if word.startswith("zone="):
            if role == SIMULATOR:
                raise ValueError("a simulator is in no zone")
            zone = word.removeprefix("zone=")
            continue
        host, is_pinned, listed = word.partition("@")
        if not re.fullmatch(r"\w[\w.-]*", host, re.ASCII):
            raise ValueError(f"{host} is neither a host's name nor an IPv4 address")
        nth = sum(machine.host == host for machine in machines)
        if (nth + 1) * Port.PER_MACHINE > Port.REMOTES:
            raise ValueError(f"{host} is listed more than {nth} times")
        name = f"{role.replace('+', '-')}-{1 + sum(it.role == role for it in machines)}"
        machines.append(Machine(host, name, role, nth, zone, cores(listed) if is_pinned else []))
