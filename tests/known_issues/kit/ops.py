"""Clusters that a script operates step by step, their users' common requests, and the verdict."""

import asyncio
import secrets
import sys
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any

import aiohttp
from aiohttp import web
from forkcheck.common import escape
from promises.client import Device, Json, open_session
from promises.cluster import scratch_folder
from rigs.launch import Cluster, next_address

CONTROL = "--control" in sys.argv


@dataclass(kw_only=True)
class Site(Cluster):
    """A cluster with users."""

    session: aiohttp.ClientSession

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
    """Sites with no nodes yet. Their processes are ended afterwards."""
    root, few_threads = scratch_folder(), {"TOKIO_WORKER_THREADS": "2"}
    async with open_session() as session:
        made = [Site(root / name, name, environment=few_threads, session=session) for name in names or ["tern.test"]]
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
