"""A plan, its nodes as real processes on loopback, and `halyard admin`, as the runbook has an operator use them."""

import asyncio
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import aiohttp
from aiohttp import web
from forkcheck.common import escape
from promises.client import Device, Json, open_session
from promises.cluster import binary, next_address

CONTROL = "--control" in sys.argv
ALL = ["log", "store", "sync"]


@dataclass
class Node:
    name: str
    roles: list[str]
    address: str = field(default_factory=next_address)
    client_listen: str | None = None
    admin_listen: str | None = None
    process: subprocess.Popen[bytes] | None = None

    @property
    def url(self) -> str:
        return f"http://{self.client_listen}"


@dataclass
class Site:
    """Each node has a folder of its own, as on its own machine, and reads only the file that it was handed."""

    folder: Path
    session: aiohttp.ClientSession
    name: str = "tern.test"
    partitions: int = 4
    peers: dict[str, str] = field(default_factory=dict)
    nodes: dict[str, Node] = field(default_factory=dict)
    program: str = field(default_factory=binary)
    settings: str = ""

    def add(self, *names: str) -> None:
        """A name such as `store-1` gives the role, and `node-1` has them all."""
        for name in names:
            roles = ALL if name.startswith("node") else [name.split("-")[0]]
            node = self.nodes[name] = Node(name, roles)
            if "sync" in roles:
                node.client_listen, node.admin_listen = next_address(), next_address()

    def data(self, name: str) -> Path:
        return self.folder / name / "data"

    def config(self, name: str) -> Path:
        return self.folder / name / "halyard.toml"

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def plan(self) -> None:
        text = f'server_name = "{self.name}"\npartitions = {self.partitions}\n{self.settings}'
        text += "[clients]\nopen_registration = true\nrate_limits = false\n[federation.peers]\n"
        text += "".join(f'"{peer}" = "{url}"\n' for peer, url in self.peers.items())
        for node in self.nodes.values():
            keys = {key: getattr(node, key) for key in ("name", "roles", "address", "client_listen", "admin_listen")}
            keys["data_dir"] = "data"
            text += "[[nodes]]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items() if v)
        self.folder.mkdir(parents=True, exist_ok=True)
        (self.folder / "plan.toml").write_text(text)
        command = [self.program, "cluster", "plan", self.folder / "plan.toml", "--out", self.folder / "config"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def hand_out(self, *names: str) -> None:
        for name in names or self.nodes:
            (self.folder / name).mkdir(exist_ok=True)
            shutil.copy(self.folder / "config" / f"{name}.toml", self.config(name))
            for key in ("cluster.key", "signing.key"):
                shutil.copy(self.folder / "config" / key, self.folder / name / key)

    def start(self, *names: str) -> None:
        for name in names or self.nodes:
            assert not self.is_running(name), f"{name} is running"
            with (self.folder / f"{name}.log").open("ab") as log:
                command = [self.program, "node", "--config", self.config(name)]
                environment = {"TOKIO_WORKER_THREADS": "2"} | dict(os.environ)
                self.nodes[name].process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def is_running(self, name: str) -> bool:
        process = self.nodes[name].process
        return process is not None and process.poll() is None

    def revive(self) -> None:
        """Starts the nodes that have ended, as a service manager would."""
        for name in self.nodes:
            if not self.is_running(name):
                self.start(name)

    def kill(self, *names: str) -> None:
        for name in names or self.nodes:
            if process := self.nodes[name].process:
                process.kill()
                process.wait()
                self.nodes[name].process = None

    async def stop(self, *names: str) -> None:
        running = [self.nodes[name] for name in names or self.nodes if self.is_running(name)]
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
            shutil.rmtree(self.folder / name / "copy", ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", self.data(name), self.folder / name / "copy"], check=True)

    def roll_back(self, *names: str) -> None:
        self.wipe(*names)
        for name in names:
            (self.folder / name / "copy").rename(self.data(name))

    @property
    def keepers(self) -> list[str]:
        return [name for name, node in self.nodes.items() if {"log", "store"} & set(node.roles)]

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes.values() if node.client_listen]

    async def spawn_admin(self, *arguments: Any, on: str | None = None) -> asyncio.subprocess.Process:
        """With the plan's newest file for its first node, unless it runs `on` a machine."""
        config = self.config(on) if on else self.folder / "config" / f"{self.keepers[0]}.toml"
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        environment = {"TOKIO_WORKER_THREADS": "2"} | dict(os.environ)
        return await asyncio.create_subprocess_exec(
            self.program, "admin", "--config", config, *map(str, arguments), **pipes, env=environment
        )

    async def admin(self, *arguments: Any, on: str | None = None, stdin: bytes = b"") -> tuple[int, str]:
        process = await self.spawn_admin(*arguments, on=on)
        output, _ = await process.communicate(stdin)
        return await process.wait(), output.decode()

    async def must(self, *arguments: Any, on: str | None = None, stdin: bytes = b"") -> str:
        code, output = await self.admin(*arguments, on=on, stdin=stdin)
        if code != 0:
            raise RuntimeError(f"admin {' '.join(map(str, arguments))} failed:\n{output}")
        return output

    async def in_order(self, seconds: int = 90) -> str:
        """One node's file makes the status expect only that node, so this also waits for the others to be listed."""
        for _ in range(seconds * 4):
            status = await self.must("status", "--wait", seconds)
            if all(f"\n{name} " in status for name in self.nodes if self.is_running(name)):
                return status
            await asyncio.sleep(0.25)
        raise RuntimeError(f"a node has not joined:\n{status}")

    async def launch(self, *names: str) -> None:
        self.add(*names)
        self.plan()
        self.hand_out()
        self.start()
        await self.in_order()

    async def restore(self, backup: Path) -> None:
        await self.stop()
        self.wipe(*self.keepers)
        for name in self.keepers:
            await self.must("restore", backup, on=name)
        self.start()
        await self.in_order()

    async def user(self, name: str) -> Device:
        return await Device.register(self.session, self.urls[0], name)

    async def admin_post(self, path: str, body: Json) -> tuple[int, Any]:
        node = next(node for node in self.nodes.values() if node.admin_listen)
        password = (await self.must("page", on=node.name)).split("password: ")[1].strip()
        auth = aiohttp.BasicAuth("admin", password)
        async with self.session.post(f"http://{node.admin_listen}{path}", json=body, auth=auth) as answer:
            return answer.status, await answer.json(content_type=None)


@asynccontextmanager
async def sites(*names: str) -> AsyncIterator[list[Site]]:
    """Sites with no nodes yet. Their processes are ended afterwards. KEEP=folder keeps the logs and data."""
    with tempfile.TemporaryDirectory(prefix="operator-") as scratch:
        async with open_session() as session:
            root = Path(os.environ.get("KEEP", scratch))
            made = [Site(root / name, session, name) for name in names or ["tern.test"]]
            try:
                yield made
            finally:
                for site in made:
                    site.kill()


async def federate(shapes: list[tuple[Site, list[str]]]) -> None:
    """Starts the sites, each of which reaches the others' first sync node."""
    for site, names in shapes:
        site.add(*names)
    for site, _ in shapes:
        site.peers |= {other.name: other.urls[0] for other, _ in shapes if other is not site}
    await asyncio.gather(*(site.launch() for site, _ in shapes))


@asynccontextmanager
async def gateway(site: Site) -> AsyncIterator[list[Json]]:
    """A push gateway named push.test. It yields the notifications that it gets. Enter it before the site's plan."""
    got: list[Json] = []

    async def notify(request: web.Request) -> web.Response:
        got.append((await request.json())["notification"])
        return web.json_response({"rejected": []})

    app, address = web.Application(), next_address()
    app.router.add_post("/_matrix/push/v1/notify", notify)
    runner = web.AppRunner(app, shutdown_timeout=0.2, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, address.split(":")[0], int(address.split(":")[1])).start()
    site.peers["push.test"] = f"http://{address}"
    try:
        yield got
    finally:
        await runner.cleanup()


def in_room(room: str, rest: str) -> str:
    return f"/rooms/{escape(room)}/{rest}"


async def patiently(user: Device, method: str, path: str, body: Any = None, seconds: float = 40) -> Any:
    """Repeats a request that got no answer, a 429 or a 503, as a client does."""
    for _ in range(int(seconds * 4)):
        reply = await user.call(method, path, body)
        if reply.status == 200:
            return reply.body
        if reply.status not in (0, 429, 503):
            break
        await asyncio.sleep(0.25)
    raise RuntimeError(f"{method} {path}: {reply}")


async def say(user: Device, room: str, text: str) -> str:
    path = in_room(room, f"send/m.room.message/{secrets.token_hex(6)}")
    return str((await patiently(user, "PUT", path, {"msgtype": "m.text", "body": text}))["event_id"])


def join_path(room: str, via: str) -> str:
    return f"/join/{escape(room)}?via={via}&server_name={via}"


async def bodies(user: Device, room: str) -> list[str]:
    page = await patiently(user, "GET", in_room(room, "messages?dir=b&limit=1000"))
    return [it["content"]["body"] for it in reversed(page["chunk"]) if "body" in it["content"]]


async def set_pusher(user: Device) -> None:
    pusher = {"kind": "http", "app_id": "app", "pushkey": user.user, "app_display_name": "App", "lang": "en"}
    pusher |= {"device_display_name": "Phone", "data": {"url": "https://push.test/_matrix/push/v1/notify"}}
    await user.must("POST", "/pushers/set", pusher)


async def mail(sender: Device, to: Device, text: str) -> None:
    body = {"messages": {to.user: {to.id: {"text": text}}}}
    await patiently(sender, "PUT", f"/sendToDevice/m.test/{secrets.token_hex(6)}", body)


def run(main: Callable[[], Awaitable[list[str]]]) -> None:
    """`main` returns what went wrong."""
    try:
        faults = asyncio.run(main())
    except Exception:
        traceback.print_exc()
        print("VERDICT: cannot tell")
        sys.exit(2)
    print("BUG: " + "; ".join(faults) if faults else "HOLDS")
    sys.exit(1 if faults else 0)
