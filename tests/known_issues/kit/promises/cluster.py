"""A cluster of real `halyard node` processes on loopback, and the ways to hurt them."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import xxhash
from rigs.launch import Port

PARTITIONS = 16
_ports: list[Port] = []


def next_address() -> str:
    """It stays reserved until the script ends."""
    _ports.append(Port())
    return _ports[-1].address


def binary() -> str:
    return str(Path(os.environ.get("HALYARD", "target/release/halyard")).resolve(strict=True))


def partition_of(owner: str) -> int:
    return (xxhash.xxh3_64_intdigest(owner.encode()) >> 32) % PARTITIONS


def hint_of(owner: str) -> int:
    return xxhash.xxh3_64_intdigest(owner.encode()) & 0xFFFF_FFFF


@dataclass
class Node:
    name: str
    roles: list[str]
    folder: Path
    address: str = field(default_factory=next_address)
    client_listen: str | None = None
    process: subprocess.Popen[bytes] | None = None

    @property
    def url(self) -> str:
        return f"http://{self.client_listen}"

    @property
    def data(self) -> Path:
        return self.folder / "data" / self.name

    @property
    def config(self) -> Path:
        return self.folder / "config" / f"{self.name}.toml"

    def start(self) -> None:
        self.data.mkdir(parents=True, exist_ok=True)
        with (self.folder / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen([binary(), "node", "--config", self.config], stdout=log, stderr=log)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def copy_disk(self) -> None:
        shutil.rmtree(self._copy, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, self._copy], check=True)

    def _signal(self, number: int) -> None:
        assert self.process, f"{self.name} is down"
        self.process.send_signal(number)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def stop(self) -> None:
        assert self.process, f"{self.name} is down"
        self.process.terminate()
        self.process.wait(30)
        self.process = None

    def restart(self) -> None:
        self.kill()
        self.start()

    def exit_code(self) -> int | None:
        """Set only if the node ended by itself."""
        return self.process.poll() if self.process else None

    # The node must be down for these three.

    def wipe(self) -> None:
        shutil.rmtree(self.data)

    def roll_back(self) -> None:
        self.wipe()
        self._copy.rename(self.data)

    @property
    def _copy(self) -> Path:
        return self.data.with_suffix(".old")

    def plan_entry(self) -> str:
        entry: dict[str, Any] = {"name": self.name, "roles": self.roles, "address": self.address}
        entry |= {"data_dir": str(self.data)} | ({"client_listen": self.client_listen} if self.client_listen else {})
        return "[[nodes]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items())


@dataclass(frozen=True)
class Group:
    leader: str | None
    replicas: frozenset[str]


@dataclass
class Cluster:
    name: str
    folder: Path
    nodes: dict[str, Node]

    def with_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if role in node.roles]

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.with_role("sync")]

    async def admin(self, *arguments: str) -> tuple[int, str]:
        config = self.with_role("log")[0].config
        pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        process = await asyncio.create_subprocess_exec(binary(), "admin", "--config", config, *arguments, **pipes)
        output, _ = await process.communicate()
        return await process.wait(), output.decode()

    async def status(self) -> Any:
        return json.loads((await self.admin("status", "--json"))[1])

    async def groups(self) -> dict[str, Group]:
        """By name: `log`, or a partition's number."""
        reports = (await self.status())["groups"]
        return {it["name"].split()[-1].split("-")[-1]: Group(it["leader"], frozenset(it["replicas"])) for it in reports}

    async def in_order(self, seconds: int = 90) -> None:
        code, output = await self.admin("status", "--wait", str(seconds))
        if code != 0:
            raise RuntimeError(f"the cluster is not in order after {seconds} s:\n{output}")

    async def listening(self, seconds: int = 10) -> None:
        """`status --wait` can end before a sync node accepts connections."""
        for node in self.with_role("sync"):
            host, port = str(node.client_listen).split(":")
            for _ in range(seconds * 50):
                with suppress(OSError):
                    (await asyncio.open_connection(host, int(port)))[1].close()
                    break
                await asyncio.sleep(0.02)


@asynccontextmanager
async def running(
    *,
    log: int = 3,
    store: int = 3,
    relay: int = 0,
    sync: int = 2,
    single: bool = False,
    rate_limits: bool = False,
    name: str = "tern.test",
    first_listen: str | None = None,
    peers: Mapping[str, str] | None = None,
    keep_in: Path | None = None,
) -> AsyncIterator[Cluster]:
    """The same processes as `halyard cluster up`, or `serve` if `single`, on ports of our choice."""
    with tempfile.TemporaryDirectory(prefix="promises-") as scratch:
        folder = keep_in or Path(scratch)
        counts = {"log": log, "store": store, "relay": relay, "sync": sync}
        nodes = [Node(f"{role}-{n + 1}", [role], folder) for role, many in counts.items() for n in range(many)]
        nodes = [Node("node-1", ["log", "store", "sync"], folder)] if single else nodes
        cluster = Cluster(name, folder, {node.name: node for node in nodes})
        for rank, node in enumerate(cluster.with_role("sync")):
            node.client_listen = (rank == 0 and first_listen) or next_address()
        plan = f'server_name = "{name}"\npartitions = {PARTITIONS}\n'
        plan += f"[clients]\nopen_registration = true\nrate_limits = {json.dumps(rate_limits)}\n[federation.peers]\n"
        plan += "".join(f'"{peer}" = "{url}"\n' for peer, url in (peers or {}).items())
        (folder / "plan.toml").write_text(plan + "".join(node.plan_entry() for node in nodes))
        command = [binary(), "cluster", "plan", str(folder / "plan.toml"), "--out", str(folder / "config")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        try:
            for node in nodes:
                node.start()
            await cluster.in_order()
            await cluster.listening()
            yield cluster
        finally:
            for node in nodes:
                node.kill()
