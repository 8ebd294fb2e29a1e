"""A bridge and a push gateway."""

import json
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any

from aiohttp import ClientSession, web
from promises.client import Device, eventually
from rigs.launch import Cluster, next_address

NEAR, FAR = "near.test", "far.test"


async def soon(holds: Callable[[], object], seconds: float = 10) -> bool:
    async def ask() -> object:
        return holds()

    return await eventually(ask, seconds)


async def operate(cluster: Cluster, *words: Any) -> str:
    code, output = await cluster.admin(*words)
    if code:
        raise RuntimeError(f"{words}: {output}")
    return output


@asynccontextmanager
async def listening(mock: Any) -> AsyncIterator[Any]:
    """With the default settings of `aiohttp`, which refuse a body of over 1 MiB."""
    app = web.Application()
    app.router.add_route(*mock.ROUTE, mock.take)
    runner = web.AppRunner(app, shutdown_timeout=0.1, access_log=None)
    await runner.setup()
    host, port = mock.address.split(":")
    await web.TCPSite(runner, host, int(port)).start()
    try:
        yield mock
    finally:
        await runner.cleanup()


class Bridge:
    ROUTE = "PUT", "/_matrix/app/v1/transactions/{id}"

    def __init__(self, name: str = "relay") -> None:
        self.name, self.address, self.is_down = name, next_address(), False
        self.taken, self.sizes = {}, []

    async def take(self, call: web.Request) -> web.Response:
        if self.is_down:
            return web.json_response({}, status=503)
        self.sizes.append(call.content_length)
        self.taken.setdefault(call.match_info["id"], await call.json())
        return web.json_response({})

    def listed(self, field: str) -> list[dict[str, Any]]:
        return [it for body in self.taken.values() for it in body.get(field, [])]

    def has(self, event: str) -> bool:
        return any(it["event_id"] == event for it in self.listed("events"))

    async def must_get(self, event: str, seconds: float = 20) -> None:
        if not await soon(lambda: self.has(event), seconds):
            raise RuntimeError(f"the bridge never got {event}")

    async def add(self, cluster: Cluster, session: ClientSession, settings: Any = None, **patterns: str) -> Device:
        """Returns its own user. `patterns` are the namespaces, of which only `users` is exclusive."""
        spaces = {kind: [{"regex": it, "exclusive": kind == "users"}] for kind, it in patterns.items()}
        names = {"id": self.name, "as_token": f"{self.name}-as", "hs_token": "hs", "sender_localpart": self.name}
        file = cluster.folder / f"{self.name}.yaml"
        file.write_text(json.dumps(names | {"url": f"http://{self.address}", "namespaces": spaces} | (settings or {})))
        await operate(cluster, "bridges", "add", str(file))
        return Device(session, cluster.urls[0], f"@{self.name}:{cluster.name}", "", f"{self.name}-as")


class Gateway:
    ROUTE = "POST", "/_matrix/push/v1/notify"

    def __init__(self) -> None:
        self.address, self.is_down, self.taken, self.refused = next_address(), False, [], []
        self.peers = {"push.test": f"http://{self.address}"}

    async def take(self, call: web.Request) -> web.Response:
        (self.refused if self.is_down else self.taken).append((await call.json())["notification"])
        return web.json_response({"rejected": []}, status=503 if self.is_down else 200)

    def has(self, event: str) -> bool:
        return any(it.get("event_id") == event for it in self.taken)

    async def serve(self, user: Device) -> None:
        names = {"app_id": "app", "pushkey": user.user, "app_display_name": "App", "device_display_name": "Phone"}
        data = {"url": "https://push.test/_matrix/push/v1/notify"}
        await user.must("POST", "/pushers/set", names | {"kind": "http", "lang": "en", "data": data})
