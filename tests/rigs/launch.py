"""Starts Halyard on loopback: whole, by `serve` or `cluster up`, or node by node from a plan."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PATIENCE_S = float(os.environ.get("PATIENCE_S", "120"))
FORMS = {"serve": ["serve", "--data"], "cluster": ["cluster", "up", "--dir"]}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Command = Sequence[str | Path]


class Port:
    """Bound but not listening, which keeps others off the port and lets a server bind it."""

    def __init__(self) -> None:
        self.reserved = socket.socket()
        self.reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.reserved.bind(("127.0.0.1", 0))
        self.number: int = self.reserved.getsockname()[1]
        self.address = f"127.0.0.1:{self.number}"
        self.url = f"http://{self.address}"

    def is_healthy(self) -> bool:
        return is_healthy(self.address)


_reserved: list[Port] = []


def next_address() -> str:
    """A free address, which stays reserved until this program ends."""
    _reserved.append(Port())
    return _reserved[-1].address


def get(address: str, path: str) -> str:
    with DIRECT.open(f"http://{address}{path}", timeout=10) as response:
        return response.read().decode()


def is_healthy(address: str) -> bool:
    with contextlib.suppress(OSError):
        get(address, "/health")
        return True
    return False


def binary() -> str:
    return str(Path(os.environ.get("HALYARD", "target/release/halyard")).resolve(strict=True))


class Process(subprocess.Popen):
    """Writes to `log`, and is stopped when `cleanup` closes."""

    def __init__(self, cleanup: ExitStack, command: Command, log: Path, **defaults: str) -> None:
        self.log = log
        with open(log, "a") as file:
            super().__init__(command, stdout=file, stderr=file, env={**defaults, **os.environ})
        cleanup.callback(self.wait)
        cleanup.callback(self.terminate)

    def send_signal(self, sig: int) -> None:
        """After SIGSTOP, waits for every thread to stop. On a busy machine some run on a while."""
        super().send_signal(sig)
        if sig == signal.SIGSTOP and self.returncode is None:
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def wait_until(self, is_up: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not is_up():
            if self.poll() is not None or time.monotonic() > deadline:
                last_lines = "\n".join(self.log.read_text().splitlines()[-20:])
                raise RuntimeError(f"{self.args} did not come up:\n{last_lines}")
            time.sleep(0.1)


def start_whole(
    cleanup: ExitStack,
    program: Path,
    form: str,
    *,
    name: str,
    port: Port,
    data: Path,
    peers: Mapping[str, str],
    options: Command = (),
    **environment: str,
) -> Process:
    """`form` is `serve` or `cluster`, and `peers` maps names to URLs. The log is beside `data`."""
    command = [program, *FORMS[form], data, "--listen", port.address, "--server-name", name]
    command += ["--open-registration", "--no-rate-limits", *options]
    command += [f"--peer={peer}={url}" for peer, url in peers.items()]
    process = Process(cleanup, command, data.with_name("log"), **environment)
    process.wait_until(port.is_healthy if form == "serve" else (data / "cluster.json").exists)
    return process


@dataclass(eq=False)
class Node:
    """It has a folder of its own, as on its own machine, and reads only the files handed to it."""

    name: str
    roles: list[str]
    # Such as `taskset`, to run the node under.
    wrapper: Command = ()
    address: str = field(default_factory=next_address)
    # Where it listens if a proxy has its `address`.
    listen: str | None = None
    admin_listen: str | None = field(default_factory=next_address)
    client_listen: str | None = None
    process: Process | None = None
    cluster: "Cluster" = field(init=False, repr=False)

    def __post_init__(self) -> None:
        if "sync" in self.roles:
            self.client_listen = self.client_listen or next_address()

    @property
    def url(self) -> str:
        return f"http://{self.client_listen}"

    @property
    def config(self) -> Path:
        return self.cluster.config(self.name)

    @property
    def data(self) -> Path:
        return self.cluster.data(self.name)

    def entry(self) -> str:
        names = "name", "roles", "address", "listen", "client_listen", "admin_listen"
        keys = {key: getattr(self, key) for key in names} | {"data_dir": "data"}
        lines = (f"{key} = {json.dumps(it)}\n" for key, it in keys.items() if it)
        return "[[nodes]]\n" + "".join(lines)

    def start(self, **environment: str) -> Process:
        assert not self.is_running(), f"{self.name} is running"
        cluster, environment = self.cluster, self.cluster.environment | environment
        command = [*self.wrapper, cluster.program, "node", "--config", self.config]
        log = cluster.folder / f"{self.name}.log"
        self.process = Process(cluster.cleanup, command, log, **environment)
        return self.process

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_healthy(self) -> bool:
        return is_healthy(self.admin_listen)

    def metrics(self) -> str:
        return get(self.admin_listen, "/metrics")

    def exit_code(self) -> int | None:
        """Set only if the node ended by itself."""
        return self.process.poll() if self.process else None

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(30)
        self.process = None

    def restart(self) -> None:
        self.kill()
        self.start()

    def copy_disk(self) -> None:
        shutil.rmtree(copy := self.data.with_name("copy"), ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.data, copy], check=True)

    # The node must be down for these two.

    def wipe(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)

    def roll_back(self) -> None:
        self.wipe()
        self.data.with_name("copy").rename(self.data)


@dataclass(frozen=True)
class Group:
    leader: str | None
    replicas: frozenset[str]


@dataclass
class Cluster:
    """A plan, its nodes and `halyard admin`, as the runbook has an operator use them.

    A method that takes names acts on every node if it is given none, unless it deletes data.
    """

    folder: Path
    name: str = "tern.test"
    partitions: int = 4
    peers: dict[str, str] = field(default_factory=dict)
    rate_limits: bool = False
    # More of the plan, in TOML.
    settings: str = ""
    program: str | Path = field(default_factory=binary)
    environment: dict[str, str] = field(default_factory=dict)
    nodes: dict[str, Node] = field(default_factory=dict)
    cleanup: ExitStack = field(default_factory=ExitStack)

    def add(self, *nodes: str | Node) -> None:
        """A name such as `store-1` gives the role, and `node-1` has them all."""
        for node in nodes:
            if isinstance(node, str):
                roles = ["log", "store", "sync"] if node.startswith("node") else node.split("-")[:1]
                node = Node(node, roles, admin_listen=next_address() if "sync" in roles else None)
            self.nodes[node.name], node.cluster = node, self

    def named(self, names: Sequence[str]) -> list[Node]:
        return [self.nodes[name] for name in names or self.nodes]

    def with_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes.values() if role in node.roles]

    @property
    def keepers(self) -> list[str]:
        return [name for name, node in self.nodes.items() if {"log", "store"} & set(node.roles)]

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.with_role("sync")]

    def data(self, name: str) -> Path:
        return self.folder / name / "data"

    def config(self, name: str) -> Path:
        return self.folder / name / "halyard.toml"

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def plan(self, settings: str | None = None) -> None:
        """`settings` is all of the plan but its nodes. By default anyone may register."""
        if settings is None:
            settings = f'server_name = "{self.name}"\npartitions = {self.partitions}\n'
            settings += f"{self.settings}[clients]\nopen_registration = true\n"
            settings += f"rate_limits = {json.dumps(self.rate_limits)}\n[federation.peers]\n"
            settings += "".join(f'"{peer}" = "{url}"\n' for peer, url in self.peers.items())
        self.folder.mkdir(parents=True, exist_ok=True)
        self._write_plan("\n".join([settings, *(it.entry() for it in self.nodes.values())]))

    def change_plan(self, edit: Callable[[str], str]) -> None:
        """Hands out the new files too. The nodes read them when they start."""
        self._write_plan(edit((self.folder / "plan.toml").read_text()))
        self.hand_out()

    def _write_plan(self, text: str) -> None:
        (plan := self.folder / "plan.toml").write_text(text)
        command = [self.program, "cluster", "plan", plan, "--out", self.folder / "config"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def hand_out(self, *names: str) -> None:
        for name in names or self.nodes:
            (self.folder / name).mkdir(exist_ok=True)
            shutil.copy(self.folder / "config" / f"{name}.toml", self.config(name))
            for key in ("cluster.key", "signing.key"):
                shutil.copy(self.folder / "config" / key, self.folder / name / key)

    def start(self, *names: str) -> None:
        for node in self.named(names):
            node.start()

    def is_running(self, name: str) -> bool:
        return self.nodes[name].is_running()

    def revive(self) -> None:
        """Starts the nodes that have ended, as a service manager would."""
        for node in self.nodes.values():
            if not node.is_running():
                node.start()

    def kill(self, *names: str) -> None:
        for node in self.named(names):
            node.kill()

    async def stop(self, *names: str) -> None:
        running = [node for node in self.named(names) if node.is_running()]
        for node in running:
            node.process.terminate()
        for node in running:
            await asyncio.to_thread(node.process.wait, 40)
            node.process = None

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def copy_disks(self, *names: str) -> None:
        for name in names:
            self.nodes[name].copy_disk()

    def roll_back(self, *names: str) -> None:
        for name in names:
            self.nodes[name].roll_back()

    async def spawn_admin(self, *words: Any, on: str | None = None) -> asyncio.subprocess.Process:
        """With the plan's newest file for its first node, unless it runs `on` a machine."""
        config = self.config(on) if on else self.folder / "config" / f"{self.keepers[0]}.toml"
        command = [self.program, "admin", "--config", config, *map(str, words)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        environment = {**self.environment, **os.environ}
        return await asyncio.create_subprocess_exec(*command, **pipes, env=environment)

    async def admin(
        self, *words: Any, on: str | None = None, stdin: bytes = b""
    ) -> tuple[int, str]:
        process = await self.spawn_admin(*words, on=on)
        output, _ = await process.communicate(stdin)
        return await process.wait(), output.decode()

    async def must(self, *words: Any, on: str | None = None, stdin: bytes = b"") -> str:
        code, output = await self.admin(*words, on=on, stdin=stdin)
        if code != 0:
            raise RuntimeError(f"admin {' '.join(map(str, words))} failed:\n{output}")
        return output

    async def status(self) -> Any:
        return json.loads((await self.admin("status", "--json"))[1])

    async def groups(self) -> dict[str, Group]:
        """By name: `log`, or a partition's number."""
        return {
            it["name"].split()[-1].split("-")[-1]: Group(it["leader"], frozenset(it["replicas"]))
            for it in (await self.status())["groups"]
        }

    async def in_order(self, seconds: int = 90) -> str:
        """The status expects only the node whose file it has, so this waits for the others too."""
        for _ in range(seconds * 4):
            status = await self.must("status", "--wait", seconds)
            if all(f"\n{name} " in status for name in self.nodes if self.is_running(name)):
                return status
            await asyncio.sleep(0.25)
        raise RuntimeError(f"a node has not joined:\n{status}")

    async def listening(self, seconds: int = 10) -> None:
        """`status --wait` can end before a sync node accepts connections."""
        for node in self.with_role("sync"):
            for _ in range(seconds * 50):
                with contextlib.suppress(OSError):
                    (await asyncio.open_connection(*node.client_listen.split(":")))[1].close()
                    break
                await asyncio.sleep(0.02)

    async def launch(self, *nodes: str | Node, edit: Callable[[str], str] | None = None) -> None:
        self.add(*nodes)
        self.plan()
        if edit:
            self.change_plan(edit)
        self.hand_out()
        self.start()
        await self.in_order()
        await self.listening()

    async def restore(self, backup: Path) -> None:
        await self.stop()
        self.wipe(*self.keepers)
        for name in self.keepers:
            await self.must("restore", backup, on=name)
        self.start()
        await self.in_order()


def start_planned(
    cleanup: ExitStack, program: Path, folder: Path, nodes: Sequence[Node], settings: str
) -> list[Process]:
    """`settings` is the rest of the plan, in TOML. Returns each node's process."""
    cluster = Cluster(folder, program=program, cleanup=cleanup)
    cluster.add(*nodes)
    cluster.plan(settings)
    cluster.hand_out()
    processes = [node.start() for node in nodes]
    for node in nodes:
        node.process.wait_until(node.is_healthy)
    return processes
