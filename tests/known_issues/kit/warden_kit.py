"""A cluster with two workers, an admin's calls, a paused worker, a bridge and a push gateway."""

import asyncio
import json
import signal
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any, Self

from aiohttp import web
from ops import CONTROL, Site
from promises.client import Device, Reply, eventually, request
from rigs.launch import next_address


async def new_admin(site: Site, name: str = "warden") -> Device:
    user = await site.user(name)
    await site.must("accounts", "make-admin", name)
    return user


async def try_api(admin: Device, method: str, path: str, body: Any = None, patience: float = 60) -> Reply:
    return await request(admin.session, method, f"{admin.url}/_synapse/admin{path}", admin.token, body, patience)


async def api(admin: Device, method: str, path: str, body: Any = None) -> Any:
    if (reply := await try_api(admin, method, path, body)).status not in (200, 201):
        raise RuntimeError(f"{method} {path}: {reply}")
    return reply.body


async def log_in(site: Site, name: str, password: str) -> Reply:
    body = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": name}, "password": password}
    return await Device(site.session, site.urls[0], "", "", "").call("POST", "/login", body)


@asynccontextmanager
async def given_up_at_paused_worker(site: Site, admin: Device, method: str, path: str, body: Any) -> AsyncIterator[None]:
    """Pauses `sync-1`, sends it the admin's request, and hangs up after 3 s. The worker resumes when the block ends.
    The control pauses it just the same, but sends it nothing."""
    node = site.nodes["sync-1"]
    await api(admin.at(node.url), "GET", "/v1/server_version")
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.1)
    if CONTROL:
        await asyncio.sleep(3)
    elif (reply := await try_api(admin.at(node.url), method, path, body, patience=3)).status:
        raise RuntimeError(f"the paused worker answers {reply}")
    yield
    node.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(5)


async def soon(holds: Callable[[], object], seconds: float = 10) -> bool:
    async def ask() -> object:
        return holds()

    return await eventually(ask, seconds)


class Mock:
    """With the default settings of `aiohttp`, which refuse a body of over 1 MiB."""

    is_down = False

    async def __aenter__(self) -> Self:
        app = web.Application()
        app.router.add_route(*self.ROUTE, self.take)
        self.runner = web.AppRunner(app, shutdown_timeout=0.1, access_log=None)
        await self.runner.setup()
        host, port = self.address.split(":")
        await web.TCPSite(self.runner, host, int(port)).start()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.runner.cleanup()


class Gateway(Mock):
    """Make it before the site's plan."""

    ROUTE = "POST", "/_matrix/push/v1/notify"

    def __init__(self, site: Site) -> None:
        self.address, self.taken = next_address(), []
        site.peers["push.test"] = f"http://{self.address}"

    async def take(self, call: web.Request) -> web.Response:
        if self.is_down:
            return web.json_response({}, status=503)
        self.taken.append((await call.json())["notification"])
        return web.json_response({"rejected": []})

    def has(self, event: str) -> bool:
        return any(it.get("event_id") == event for it in self.taken)


class Bridge(Mock):
    """It takes each transaction's id once, as the spec has it."""

    ROUTE = "PUT", "/_matrix/app/v1/transactions/{id}"

    def __init__(self, name: str = "relay") -> None:
        self.name, self.address, self.taken, self.calls = name, next_address(), {}, []

    async def take(self, call: web.Request) -> web.Response:
        self.calls.append((call.match_info["id"], call.content_length))
        if self.is_down:
            return web.json_response({}, status=503)
        self.taken.setdefault(call.match_info["id"], await call.json())
        return web.json_response({})

    def listed(self, field: str = "events") -> list[dict[str, Any]]:
        return [it for body in self.taken.values() for it in body.get(field, [])]

    def has(self, event: str) -> bool:
        return any(it["event_id"] == event for it in self.listed())

    async def must_get(self, event: str, seconds: float = 20) -> None:
        if not await soon(lambda: self.has(event), seconds):
            raise RuntimeError(f"the bridge never got {event}")

    async def add(self, site: Site, settings: Any = None, **patterns: str) -> Device:
        """Returns its own user. `patterns` are the namespaces, of which only `users` is exclusive."""
        spaces = {kind: [{"regex": it, "exclusive": kind == "users"}] for kind, it in patterns.items()}
        names = {"id": self.name, "as_token": f"{self.name}-as", "hs_token": "hs", "sender_localpart": self.name}
        file = site.folder / f"{self.name}.yaml"
        file.write_text(json.dumps(names | {"url": f"http://{self.address}", "namespaces": spaces} | (settings or {})))
        await site.must("bridges", "add", file)
        return Device(site.session, site.urls[0], f"@{self.name}:{site.name}", "", f"{self.name}-as")
