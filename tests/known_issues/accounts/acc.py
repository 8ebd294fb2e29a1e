"""What the scripts in this folder share: a cluster with a mock push gateway, short calls, and the verdict."""

import asyncio
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from itertools import count
from typing import Any

import aiohttp
from aiohttp import web
from forkcheck.common import escape
from promises.client import Device, Reply, eventually, open_session, request
from promises.cluster import running
from rigs.launch import Cluster, next_address

CONTROL = "--control" in sys.argv
GATEWAY_HOST = "push.test"
_numbers = count()


class CannotTell(Exception):
    pass


class Gateway:
    """A push gateway on loopback. It answers with `status` after `delay` seconds, and keeps what it accepts."""

    def __init__(self) -> None:
        self.address = next_address()
        self.status, self.delay = 200, 0.0
        self.accepted: list[Any] = []
        self.refused: list[Any] = []

    async def start(self) -> None:
        app = web.Application()
        app.router.add_post("/_matrix/push/v1/notify", self._notify)
        self._runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
        await self._runner.setup()
        host, port = self.address.split(":")
        await web.TCPSite(self._runner, host, int(port), backlog=2048).start()

    async def stop(self) -> None:
        await self._runner.cleanup()

    async def _notify(self, call: web.Request) -> web.Response:
        notification = (await call.json())["notification"]
        await asyncio.sleep(self.delay)
        (self.accepted if self.status == 200 else self.refused).append(notification)
        return web.json_response({"rejected": []}, status=self.status)

    async def has(self, event: str, seconds: float = 10) -> bool:
        for _ in range(int(seconds * 20)):
            if any(it["event_id"] == event for it in self.accepted):
                return True
            await asyncio.sleep(0.05)
        return False


@dataclass
class World:
    cluster: Cluster
    session: aiohttp.ClientSession
    gateway: Gateway

    async def users(self, *names: str) -> list[Device]:
        return [await Device.register(self.session, self.cluster.urls[0], name) for name in names]


async def healthy(session: aiohttp.ClientSession, urls: list[str]) -> None:
    async def all_serve() -> bool:
        return all([(await request(session, "GET", f"{url}/health", patience=2)).status == 200 for url in urls])

    if not await eventually(all_serve, 60):
        raise CannotTell("a sync node does not become healthy")


@asynccontextmanager
async def world(**shape: Any) -> AsyncIterator[World]:
    gateway = Gateway()
    await gateway.start()
    peers = {GATEWAY_HOST: f"http://{gateway.address}"} | shape.pop("peers", {})
    try:
        async with running(peers=peers, **shape) as cluster, open_session() as session:
            await healthy(session, cluster.urls)
            yield World(cluster, session, gateway)
    finally:
        await gateway.stop()


def in_room(room: str, *parts: str) -> str:
    return "/".join(["/rooms", escape(room), *map(escape, parts)])


async def v1(device: Device, path: str) -> Reply:
    return await request(device.session, "GET", f"{device.url}/_matrix/client/v1{path}", device.token)


async def send(device: Device, room: str, content: Any, kind: str = "m.room.message") -> str:
    content = {"msgtype": "m.text", "body": content} if isinstance(content, str) else content
    return str((await device.must("PUT", in_room(room, "send", kind, f"t{next(_numbers)}"), content))["event_id"])


async def set_state(device: Device, room: str, kind: str, content: Any, key: str = "") -> str:
    return str((await device.must("PUT", in_room(room, "state", kind, key), content))["event_id"])


async def redact(device: Device, room: str, event: str) -> str:
    return str((await device.must("PUT", in_room(room, "redact", event, f"t{next(_numbers)}"), {}))["event_id"])


async def join(device: Device, room: str) -> None:
    await device.must("POST", in_room(room, "join"), {})


async def leave(device: Device, room: str) -> None:
    await device.must("POST", in_room(room, "leave"), {})


async def history(device: Device, room: str) -> list[Any]:
    return list((await device.must("GET", in_room(room, "messages") + "?dir=b&limit=1000"))["chunk"])


def judge(check: Callable[[], Awaitable[list[str]]]) -> None:
    """`check` returns what it found wrong."""
    try:
        wrong = asyncio.run(check())
    except Exception as error:
        traceback.print_exc()
        print(f"CANNOT TELL: {error}")
        sys.exit(2)
    print("BUG: " + "; ".join(wrong) if wrong else "HOLDS")
    sys.exit(1 if wrong else 0)
